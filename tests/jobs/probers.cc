// Programs whose one hot load probes a table that overflows their node. Each does something to that
// table, or to the load, while lines are in use, and checks what it reads. They run plainly too.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <ucontext.h>

#include <array>
#include <atomic>
#include <barrier>
#include <chrono>
#include <csetjmp>
#include <csignal>
#include <random>
#include <set>
#include <thread>
#include <utility>

#include "abi/line_window.h"
#include "kit.h"

// The load is three bytes long, so its jump borrows the instruction after it. It has a page to
// itself, which a scenario makes writable.
extern "C" uint64_t probe(const void* cell);
extern "C" uint8_t probe_load[], probe_next[];
asm(R"(
  .text
  .balign 4096
  .globl probe, probe_load, probe_next
probe:
probe_load:
  .cfi_startproc
  mov (%rdi), %rdx
probe_next:
  mov %rdx, %rax
  ret
  .cfi_endproc
  .balign 4096
)");

// The first runs `probe` on a stack that has room for the return address alone. The second skips
// its load's prefix if it is told to.
extern "C" uint64_t probe_on_stack(const void* cell, void* top);
extern "C" uint64_t probe_past_prefix(const void* cell, bool skips);
extern "C" uint8_t prefixed_probe[];
asm(R"(
  .text
  .globl probe_on_stack, probe_past_prefix
probe_on_stack:
  xchg %rsi, %rsp
  call probe
  mov %rsi, %rsp
  ret
  .balign 32
probe_past_prefix:
  test %sil, %sil
  jnz 1f
  .byte 0x3e
1:
  {disp32} mov (%rdi), %rax
  ret
  .balign 32
  .globl prefixed_probe
prefixed_probe:
  .byte 0x3e
  {disp32} mov (%rdi), %rax
  ret
)");

// The addend waits in one of the registers that a stub saves.
extern "C" uint64_t probe_and_add(const void* cell, uint64_t addend);
asm(R"(
  .text
  .balign 32
  .globl probe_and_add
probe_and_add:
  {disp32} mov (%rdi), %rax
  add %rsi, %rax
  ret
)");

// Each of these functions has 16 bytes, and starts with a load.
extern "C" uint8_t many_probes[];
asm(R"(
  .text
  .balign 4096
  .globl many_probes
many_probes:
  .rept 64
  {disp32} mov (%rdi), %rax
  ret
  .balign 16
  .endr
)");

namespace {

using namespace kit;  // NOLINT(google-build-using-namespace)
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kTableBytes = 3 * kOverflow;
constexpr size_t kPage = 2 * kHalf;
/// A small tag would give words that compress, and the node might then keep the whole table.
constexpr uint64_t kTableTag = 0xd1342543de82ef95;
constexpr int kProbers = 12;

bool is_patched() { return *static_cast<volatile uint8_t*>(probe_load) != 0x48; }

void wait_until(const std::function<bool()>& condition) {
  for (const auto end = Clock::now() + 60s; !condition(); std::this_thread::sleep_for(1ms)) {
    EXPECT(Clock::now() < end);
  }
}

bool gets_lines() { return is_job() && std::getenv("GETS_NO_LINES") == nullptr; }

bool probes_right(const char* memory, size_t offset, uint64_t tag) {
  return probe(memory + offset) == word_of(tag, offset / 8);
}

/// Threads that probe a table at random for as long as this exists.
class Probers {
 public:
  using Probe = uint64_t (*)(const void*);

  explicit Probers(const char* table = filled(kTableBytes, kTableTag), Probe load = probe)
      : table(table) {
    for (int seed = 0; seed < kProbers; ++seed) {
      threads_.emplace_back([=, this](const std::stop_token& stop) {
        for (std::mt19937_64 random(seed); !stop.stop_requested(); ++probes) {
          // One in eight is unaligned, and some of those span two lines or pages.
          const size_t word = random() % (kTableBytes / 8 - 1);
          const size_t shift = random() % 8 == 0 ? random() % 8 : 0;
          const uint64_t both[] = {word_of(kTableTag, word), word_of(kTableTag, word + 1)};
          const uint64_t value = load(table + 8 * word + shift);
          EXPECT(std::memcmp(&value, reinterpret_cast<const char*>(both) + shift, 8) == 0);
        }
      });
    }
  }

  const Probers& patched() const {
    if (gets_lines()) wait_until(is_patched);
    if (is_job() && !gets_lines()) run_for(50'000);
    return *this;
  }
  void run_for(uint64_t count) const {
    wait_until([this, goal = probes + count] { return probes >= goal; });
  }

  const char* const table;
  std::atomic<uint64_t> probes = 0;

 private:
  std::vector<std::jthread> threads_;
};

void expect_no_patch() {
  const Probers probers;
  for (int round = 0; round < 50; ++round) {
    probers.run_for(1000);
    EXPECT(!is_patched());
  }
}

/// Gives the offset of a word that has just been read from a line: its page is still absent.
size_t read_from_line(char* memory, size_t bytes, uint64_t tag) {
  size_t offset = 0;
  wait_until([&] {
    offset = (offset + 5 * kPage + 264) % bytes;
    if (gets_lines() && is_present(memory + offset / kHalf * kHalf)) {
      madvise(memory, bytes, MADV_PAGEOUT);
      return false;
    }
    EXPECT(probes_right(memory, offset, tag));
    return !gets_lines() || !is_present(memory + offset / kHalf * kHalf);
  });
  return offset;
}

template <class Function>
Function* plain_call(const char* name) {
  void* library = dlopen("./job_plain_calls_library", RTLD_NOW);
  EXPECT(library != nullptr);
  return reinterpret_cast<Function*>(dlsym(library, name));
}

auto load_raw_madvise() {
  void* library = dlopen("./job_discarding_library", RTLD_NOW);
  EXPECT(library != nullptr);
  return reinterpret_cast<long (*)(char*, size_t, int)>(dlsym(library, "raw_madvise"));
}

constexpr size_t kVictimBytes = 64 * kPage;
/// Its words do not compress either. A compressed page has no lines, and is brought whole.
constexpr uint64_t kVictimTag = 0x2545f4914f6cdd1d;
constexpr uint64_t kRounds = 12;

/// `replace` gives the memory other content, and returns its tag.
void replace_under_lines(const std::function<uint64_t(char*, uint64_t tag)>& replace) {
  std::vector<char*> victims;
  for (uint64_t tag = 1; tag <= kRounds; ++tag)
    victims.push_back(filled(kVictimBytes, tag * kVictimTag));
  const Probers probers;
  probers.patched();
  for (uint64_t tag = 1; char* victim : victims) {
    const size_t offset = read_from_line(victim, kVictimBytes, tag * kVictimTag);
    const uint64_t new_tag = replace(victim, tag++);
    EXPECT(probes_right(victim, offset, new_tag));
    madvise(victim, kVictimBytes, MADV_PAGEOUT);
    probers.run_for(200);
    EXPECT(probes_right(victim, offset, new_tag));
  }
}

SCENARIO(probes) { Probers().patched().run_for(100'000); }

SCENARIO(probes_a_mapped_file) {
  const int file = open("table", O_RDONLY);
  Probers(map(kTableBytes, PROT_READ, MAP_PRIVATE, file)).patched().run_for(100'000);
}

SCENARIO(probes_a_file_that_it_has_read) {
  constexpr size_t kShift = 16;
  char* table = map(kTableBytes + kHalf) + kShift;
  EXPECT(read(open("table", O_RDONLY), table, kTableBytes) == kTableBytes);
  Probers(table).patched().run_for(100'000);
}

SCENARIO(makes_the_table) { close(make_file("table", kTableBytes, kTableTag)); }

SCENARIO(probes_until_told) {
  const Probers probers;
  probers.patched().run_for(1000);
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  std::ignore = getchar();
  probers.run_for(1000);
}

/// For each line of input, it waits for a patch, and prints how many of its stubs are mapped.
SCENARIO(tells_its_caches_size) {
  using namespace pagelend::lines;  // NOLINT(google-build-using-namespace)
  Probers probers;
  probers.patched();
  const auto* window = reinterpret_cast<const Window*>(Layout::kBase + Layout::kWindow);
  dprintf(STDOUT_FILENO, "ready %u\n", window->cache.lines.load());
  std::ignore = getchar();
}

SCENARIO(counts_its_stubs) {
  const Probers probers(filled(kTableBytes, kTableTag),
                        reinterpret_cast<Probers::Probe>(+many_probes));
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  std::set<uintptr_t> stubs;
  while (getchar() != EOF) {
    wait_until([&] {
      const uint64_t code = *reinterpret_cast<volatile uint64_t*>(many_probes);
      const uintptr_t stub =
          reinterpret_cast<uintptr_t>(many_probes) + 5 + static_cast<int32_t>(code >> 8U);
      if ((code & 0xffU) == 0xe9) stubs.insert(stub / kHalf * kHalf);
      return (code & 0xffU) == 0xe9;
    });
    dprintf(STDOUT_FILENO, "%td\n", std::ranges::count_if(stubs, [](uintptr_t stub) {
              return msync(reinterpret_cast<void*>(stub), kHalf, MS_ASYNC) == 0;
            }));
  }
}

SCENARIO(writes) {
  replace_under_lines([](char* victim, uint64_t tag) {
    fill(victim, kVictimBytes, ~tag);
    return ~tag;
  });
}

SCENARIO(has_the_kernel_write) {
  const int zeros = open("/dev/zero", O_RDONLY);
  replace_under_lines([zeros](char* victim, uint64_t /*tag*/) {
    EXPECT(read(zeros, victim, kVictimBytes) == kVictimBytes);
    return 0;
  });
}

SCENARIO(discards) {
  replace_under_lines([](char* victim, uint64_t /*tag*/) {
    EXPECT(madvise(victim, kVictimBytes, MADV_DONTNEED) == 0);
    return 0;
  });
}

// Lines end once such a library has come, so there is only one round.
SCENARIO(discards_behind_the_library) {
  char* victim = filled(kVictimBytes, kVictimTag);
  const Probers probers;
  probers.patched();
  const size_t offset = read_from_line(victim, kVictimBytes, kVictimTag);
  EXPECT(load_raw_madvise()(victim, kVictimBytes, MADV_DONTNEED) == 0);
  EXPECT(probes_right(victim, offset, 0));
  madvise(victim, kVictimBytes, MADV_PAGEOUT);
  probers.run_for(200);
  EXPECT(probes_right(victim, offset, 0));
}

SCENARIO(maps_over) {
  replace_under_lines([](char* victim, uint64_t tag) {
    const int sharing = tag % 2 == 0 ? MAP_SHARED : MAP_PRIVATE;
    const int flags = MAP_ANONYMOUS | MAP_FIXED | sharing;
    EXPECT(mmap(victim, kVictimBytes, kReadWrite, flags, -1, 0) == victim);
    return 0;
  });
}

SCENARIO(moves_over) {
  std::vector<char*> others;
  for (uint64_t tag = 1; tag <= kRounds; ++tag) others.push_back(filled(kVictimBytes, ~tag));
  replace_under_lines([&](char* victim, uint64_t tag) {
    constexpr int kFlags = MREMAP_MAYMOVE | MREMAP_FIXED;
    EXPECT(mremap(others[tag - 1], kVictimBytes, kVictimBytes, kFlags, victim) == victim);
    return ~tag;
  });
}

// A reader that has seen a count announced must find at least that in the cell.
SCENARIO(writes_beside_readers) {
  constexpr size_t kCells = 64;
  auto* cells = reinterpret_cast<std::atomic<uint64_t>*>(filled(kCells * kPage, 1));
  const auto cell = [&](size_t i) -> auto& { return cells[i * kPage / 8]; };
  std::array<std::atomic<uint64_t>, kCells> announced{};
  for (size_t i = 0; i < kCells; ++i) cell(i) = 0;
  const Probers probers;
  probers.patched();
  const std::jthread reader([&](const std::stop_token& stop) {
    for (size_t i = 0; !stop.stop_requested(); i = (i + 5) % kCells) {
      const uint64_t least = announced[i];
      EXPECT(probe(&cell(i)) >= least);
    }
  });
  for (uint64_t count = 1; count <= 1000; ++count) {
    const size_t i = count * 7 % kCells;
    cell(i) = count;
    announced[i] = count;
    madvise(&cell(i), kPage, MADV_PAGEOUT);
    std::this_thread::sleep_for(1ms);
  }
}

// A pipe holds the second half of each page, so only the first leaves. The page then counts as
// absent, and its second half is written without a fault.
SCENARIO(writes_to_halves_that_stayed) {
  constexpr size_t kPages = 12;
  const Probers probers;
  probers.patched();
  char* mapping = filled((kPages + 1) * kPage, 1);
  char* halves = mapping + (reinterpret_cast<uintptr_t>(mapping) + kHalf) % kPage;
  halves += halves == mapping ? kPage : 0;
  int ends[2];
  EXPECT(pipe(ends) == 0);
  for (size_t page = 0; page < kPages; ++page) {
    const iovec held{halves + page * kPage, kHalf};
    EXPECT(vmsplice(ends[1], &held, 1, 0) == kHalf);
  }
  madvise(mapping, (kPages + 1) * kPage, MADV_PAGEOUT);
  for (uint64_t count = 1; count <= 10 * kPages; ++count) {
    probers.run_for(200);
    auto* cell = reinterpret_cast<uint64_t*>(halves + count % kPages * kPage);
    *cell = count;
    EXPECT(probe(cell) == count);
  }
}

// It dies by SIGSEGV.
SCENARIO(reads_what_it_has_protected) {
  char* victim = filled(kVictimBytes, kVictimTag);
  const Probers probers;
  probers.patched();
  const size_t offset = read_from_line(victim, kVictimBytes, kVictimTag);
  EXPECT(mprotect(victim + offset / kHalf * kHalf, kHalf, PROT_NONE) == 0);
  probe(victim + offset);
}

SCENARIO(reads_what_a_late_library_has_protected) {
  char* victim = filled(kVictimBytes, kVictimTag);
  const Probers probers;
  probers.patched();
  const size_t offset = read_from_line(victim, kVictimBytes, kVictimTag);
  EXPECT(from_library()(SYS_mprotect, victim, kVictimBytes, PROT_NONE, 0, 0) == 0);
  probe(victim + offset);
}

// It borrows the instruction of another system call, so the agent's search finds nothing.
SCENARIO(reads_what_a_hidden_call_has_protected) {
  const void* instruction = memmem(dlsym(RTLD_DEFAULT, "getppid"), 16, "\x0f\x05\xc3", 3);
  char* victim = filled(kVictimBytes, kVictimTag);
  const Probers probers;
  probers.patched();
  const size_t offset = read_from_line(victim, kVictimBytes, kVictimTag);
  long result = SYS_mprotect;
  asm volatile("sub $128, %%rsp; call *%1; add $128, %%rsp"
               : "+a"(result)
               : "b"(instruction), "D"(victim), "S"(kVictimBytes), "d"(long{PROT_NONE})
               : "rcx", "r11", "memory");
  EXPECT(result == 0);
  probe(victim + offset);
}

SCENARIO(has_a_library_that_may_protect) {
  from_library();
  expect_no_patch();
}

SCENARIO(has_unloaded_a_library) {
  EXPECT(dlclose(dlopen("./job_raw_library", RTLD_NOW)) == 0);
  expect_no_patch();
}

SCENARIO(loads_a_harmless_library) {
  const Probers probers;
  probers.patched();
  plain_call<pid_t()>("raw_fork");
  probers.patched().run_for(1000);
}

// The agent would end lines if it saw this, so it borrows the instruction of another system call.
void confine_unseen(const sock_fprog& filter) {
  const void* instruction = memmem(dlsym(RTLD_DEFAULT, "getppid"), 16, "\x0f\x05\xc3", 3);
  EXPECT(instruction != nullptr);
  long result = SYS_seccomp;
  asm volatile("sub $128, %%rsp; call *%1; add $128, %%rsp"
               : "+a"(result)
               : "b"(instruction), "D"(SECCOMP_SET_MODE_FILTER), "S"(SECCOMP_FILTER_FLAG_TSYNC),
                 "d"(&filter)
               : "rcx", "r11", "memory");
  EXPECT(result == 0);
}

// The kernel refuses to make the load's page writable, so it cannot change under a running thread.
SCENARIO(never_has_writable_code) {
  const auto page = reinterpret_cast<uintptr_t>(probe_load);
  sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_mprotect, 0, 3),
                         BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(page), 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(rules), rules};
  const char* table = filled(kTableBytes, kTableTag);
  EXPECT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  confine_unseen(filter);
  Probers(table).patched();
  wait_until([] { return !is_patched(); });
}

// While a page is patched the threads run the file's code, which would lack such a change.
SCENARIO(has_had_its_code_changed_from_outside) {
  const uint8_t same_meaning[] = {0x48, 0x8b, 0xc2};
  EXPECT(pwrite(open("/proc/self/mem", O_RDWR), same_meaning, sizeof same_meaning,
                reinterpret_cast<off_t>(probe_next)) == sizeof same_meaning);
  const uint8_t* page = probe_load;
  const std::vector<uint8_t> before(page, page + kHalf);
  expect_no_patch();
  EXPECT(std::memcmp(before.data(), page, before.size()) == 0);
}

SCENARIO(reads_what_it_has_unmapped) {
  char* victim = filled(kVictimBytes, kVictimTag);
  const Probers probers;
  probers.patched();
  const size_t offset = read_from_line(victim, kVictimBytes, kVictimTag);
  EXPECT(munmap(victim, kVictimBytes) == 0);
  probe(victim + offset);
}

void fork_and_diverge(const std::function<pid_t()>& fork_somehow) {
  char* victim = filled(kVictimBytes, kVictimTag);
  const Probers probers;
  probers.patched();
  const size_t offset = read_from_line(victim, kVictimBytes, kVictimTag);
  auto& is_rewritten =
      *reinterpret_cast<std::atomic<bool>*>(map(kHalf, kReadWrite, MAP_SHARED | MAP_ANONYMOUS));
  const pid_t child = fork_somehow();
  if (child == 0) {
    while (!is_rewritten) usleep(1000);
    for (size_t at = 0; at < kVictimBytes; at += 8) EXPECT(probes_right(victim, at, kVictimTag));
    *reinterpret_cast<uint64_t*>(victim + offset) = 5;
    EXPECT(probe(victim + offset) == 5);
    _exit(0);
  }
  fill(victim, kVictimBytes, ~kVictimTag);
  read_from_line(victim, kVictimBytes, ~kVictimTag);
  is_rewritten = true;
  EXPECT(status_of(child) == 0 && probes_right(victim, offset, ~kVictimTag));
}

SCENARIO(forks) {
  fork_and_diverge([] {
    const pid_t child = fork();
    EXPECT(child != 0 || !is_patched());
    return child;
  });
}

SCENARIO(forks_behind_the_library) { fork_and_diverge(plain_call<pid_t()>("raw_fork")); }

SCENARIO(has_a_child_that_probes) {
  const char* table = filled(kTableBytes, kTableTag);
  Probers(table).patched();
  in_child([table] { Probers(table).patched().run_for(20'000); });
}

const char* signalled_table = nullptr;
sigjmp_buf escape;
std::atomic<int> signals = 0;
std::atomic<pid_t> forked = -1;

SCENARIO(takes_signals) {
  constexpr int kSignals = 1500;
  const Probers probers;
  signalled_table = probers.patched().table;
  signal(SIGUSR1, [](int /*signal*/) {
    const int count = ++signals;
    EXPECT(probes_right(signalled_table, count * size_t{52'008} % kTableBytes, kTableTag));
    if (count % 500 == 1 && forked < 0) forked = _Fork();
    if (count % 3 == 0) siglongjmp(escape, 1);
  });
  static std::atomic<bool> is_ready = false;
  const std::jthread sender([main = pthread_self()] {
    for (; signals < kSignals; usleep(400)) {
      if (is_ready) pthread_kill(main, SIGUSR1);
    }
  });
  static size_t offset = 0;
  sigsetjmp(escape, 1);
  for (is_ready = true; signals < kSignals;) {
    offset = (offset + 8 * 1'000'003) % kTableBytes;
    EXPECT(probes_right(signalled_table, offset, kTableTag));
    if (forked == 0) _exit(0);
  }
  signal(SIGUSR1, SIG_IGN);
  EXPECT(status_of(forked) == 0);
}

SCENARIO(catches_a_fault) {
  const Probers probers;
  probers.patched();
  struct sigaction action = {};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = [](int /*signal*/, siginfo_t* /*info*/, void* context) {
    const greg_t at = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
    EXPECT(at == reinterpret_cast<greg_t>(probe_load));
    siglongjmp(escape, 1);
  };
  EXPECT(sigaction(SIGSEGV, &action, nullptr) == 0);
  EXPECT(sigsetjmp(escape, 1) == 1 || (probe(nullptr), false));
  probers.run_for(10'000);
  EXPECT(!is_patched());
}

SCENARIO(catches_faults_the_old_way) {
  const Probers probers;
  probers.patched();
  signal(SIGBUS, [](int /*signal*/) { _exit(1); });
  EXPECT(!is_patched());
}

SCENARIO(handles_a_signal_only_at_first) {
  signal(SIGUSR1, [](int /*signal*/) {});
  expect_no_patch();
  signal(SIGUSR1, SIG_DFL);
  Probers().patched();
}

// Its threads are nearly always in stubs. Those that the signal finds elsewhere go on.
template <bool kForks>
void tidy_up_on_a_signal() {
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = [](int /*signal*/, siginfo_t* /*info*/, void* context) {
    // A thread's descriptor lies at the top of its own stack.
    const auto is_own = [](uintptr_t stack) { return pthread_self() - stack < (size_t{1} << 20U); };
    if (is_job() && is_own(static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RSP])) return;
    EXPECT(is_own(reinterpret_cast<uintptr_t>(__builtin_frame_address(0))));
    static std::atomic<bool> is_ending = false;
    if (is_ending.exchange(true)) return;
    if (const pid_t child = kForks ? fork() : 0) _exit(status_of(child) == 0 ? 0 : 1);
    dprintf(STDOUT_FILENO, "tidied up %s\n", "everything");  // NOLINT(*-signal-handler)
    _exit(0);
  };
  sigaction(SIGTERM, &action, nullptr);
  const Probers probers;
  probers.patched();
  struct sigaction shown{};
  EXPECT(sigaction(SIGTERM, nullptr, &shown) == 0 && shown.sa_sigaction == action.sa_sigaction);
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  wait_until([] { return kill(getpid(), SIGTERM) != 0; });
}

SCENARIO(probes_beside_a_last_handler) {
  signal(SIGTERM, _exit);
  const Probers probers;
  for (int round = 0; round < 50 && !is_patched(); ++round) probers.run_for(1000);
}

SCENARIO(goes_on_after_its_last_signal) {
  static constexpr uint64_t kZero = 0;
  signal(SIGTERM, [](int /*signal*/) { probe_and_add(&kZero, 1); });  // NOLINT(*-signal-handler)
  const Probers probers(filled(kTableBytes, kTableTag),
                        [](const void* cell) { return probe_and_add(cell, 0); });
  wait_until(
      [] { return !is_job() || *reinterpret_cast<volatile uint8_t*>(probe_and_add) != 0x48; });
  std::jthread adder([](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT(probe_and_add(&kZero, 7) == 7);
  });
  for (int round = 0; round < 2000; ++round, usleep(100))
    pthread_kill(adder.native_handle(), SIGTERM);  // NOLINT(*-kill-thread,cert-pos44-c)
}

SCENARIO(tidies_up_and_ends_on_a_signal) { tidy_up_on_a_signal<false>(); }
SCENARIO(has_a_child_tidy_up_on_a_signal) { tidy_up_on_a_signal<true>(); }

// The call waits until each thread has run. If it waited for one after another, all would run for
// at least a millisecond each time. Their processor time shows that, however busy the machine is.
SCENARIO(sets_a_handler_beside_many_busy_threads) {
  constexpr int kThreads = 64;
  Probers().patched();
  wait_until([] { return !is_patched(); });
  cpu_set_t one{};
  CPU_SET(sched_getcpu(), &one);
  EXPECT(sched_setaffinity(0, sizeof one, &one) == 0);
  std::vector<std::jthread> busy;
  std::atomic<bool> may_start = false;
  busy.reserve(kThreads);
  while (busy.size() < kThreads) {
    busy.emplace_back([&](const std::stop_token& stop) {
      may_start.wait(false);
      while (!stop.stop_requested()) __builtin_ia32_pause();
    });
  }
  may_start = true;
  may_start.notify_all();
  const clock_t before = clock();
  signal(SIGUSR1, [](int /*signal*/) {});
  const clock_t spent = clock() - before;
  for (std::jthread& thread : busy) thread.request_stop();
  EXPECT(spent < CLOCKS_PER_SEC / 1000 * kThreads * kThreads);
}

// They wait for each other inside the hooks, as an aligner's do in malloc.
SCENARIO(probes_while_many_threads_unmap) {
  constexpr size_t kThreads = 64;
  const char* table = filled(kTableBytes, kTableTag);
  std::vector<std::jthread> unmappers;
  unmappers.reserve(kThreads);
  while (unmappers.size() < kThreads) {
    unmappers.emplace_back([](const std::stop_token& stop) {
      while (is_job() && !stop.stop_requested()) EXPECT(munmap(map(kPage), kPage) == 0);
    });
  }
  Probers(table).patched();
  for (std::jthread& thread : unmappers) thread.request_stop();
}

SCENARIO(probes_by_64_loads) {
  constexpr size_t kAtOnce = 8;
  static std::atomic<size_t> first = 0;
  static constexpr auto kLoad = [](size_t number) { return many_probes + 16 * number; };
  const Probers probers(filled(kTableBytes, kTableTag), [](const void* cell) {
    const size_t number = first + reinterpret_cast<uintptr_t>(cell) / 8 % kAtOnce;
    return reinterpret_cast<Probers::Probe>(kLoad(number))(cell);
  });
  for (size_t number = 0; number < 64; ++number) {
    first = number - number % kAtOnce;
    if (is_job())
      wait_until([=] { return *static_cast<volatile uint8_t*>(kLoad(number)) != 0x48; });
  }
  probers.run_for(10'000);
}

SCENARIO(handles_a_signal_in_a_child_of_a_raw_fork) {
  const auto raw_fork = plain_call<pid_t()>("raw_fork");
  const Probers probers;
  probers.patched();
  const pid_t child = raw_fork();
  if (child == 0) {
    signal(SIGUSR1, [](int /*signal*/) {});
    _exit(is_patched() ? 1 : 0);
  }
  EXPECT(status_of(child) == 0);
}

/// Memory for a stack, of which only the last bytes may change.
struct Canary {
  Canary() { bytes.fill(0x5a); }
  void* top() { return bytes.data() + bytes.size(); }
  bool is_whole_but_for(size_t last) const {
    return std::all_of(bytes.begin(), bytes.end() - last, [](char byte) { return byte == 0x5a; });
  }

  alignas(16) std::array<char, 8 * kHalf> bytes{};
};

// The small stack lies within the thread's own.
SCENARIO(has_no_room_on_its_stack) {
  const Probers::Probe on_small_stack = [](const void* cell) {
    Canary stack;
    const uint64_t value = probe_on_stack(cell, stack.top());
    EXPECT(stack.is_whole_but_for(sizeof(void*)));
    return value;
  };
  Probers(filled(kTableBytes, kTableTag), on_small_stack).patched().run_for(10'000);
}

SCENARIO(probes_on_a_signal_stack) {
  const Probers probers;
  signalled_table = probers.patched().table;
  static Canary stack;
  const stack_t other{.ss_sp = stack.bytes.data(), .ss_size = stack.bytes.size()};
  struct sigaction action = {};
  action.sa_flags = SA_ONSTACK;
  action.sa_handler = [](int /*signal*/) {
    const auto used =
        static_cast<char*>(stack.top()) - static_cast<char*>(__builtin_frame_address(0));
    const size_t word = ++signals * size_t{650'011} % (kTableBytes / 8);
    EXPECT(probe(signalled_table + 8 * word) == word_of(kTableTag, word));
    EXPECT(stack.is_whole_but_for(used + 512));
  };
  EXPECT(sigaltstack(&other, nullptr) == 0 && sigaction(SIGUSR1, &action, nullptr) == 0);
  while (signals < 1000) raise(SIGUSR1);
}

/// From its count on, it can be unwound at any instruction.
[[gnu::noipa]] void probe_for_ever(const char* table, std::atomic<int>& started) {
  for (uint64_t word = ++started;;) {
    word = word * 6364136223846793005U + 1442695040888963407U;
    probe(table + 8 * ((word >> 20U) % (kTableBytes / 8)));
  }
}

// The threads spend nearly all their time waiting at the load.
SCENARIO(throws_from_a_handler) {
  static std::atomic<int> unwound = 0;
  struct Counted {
    ~Counted() { ++unwound; }
  };
  const char* table = filled(kTableBytes, kTableTag);
  std::vector<std::jthread> threads;
  threads.reserve(kProbers);
  std::atomic<int> started = 0;
  for (int seed = 0; seed < kProbers; ++seed) {
    threads.emplace_back([&] {
      try {
        const Counted counted;
        probe_for_ever(table, started);
      } catch (int) {  // NOLINT(bugprone-empty-catch)
      }
    });
  }
  wait_until([&] { return started == kProbers && (!is_job() || is_patched()); });
  signal(SIGUSR1, [](int number) { throw number; });
  for (std::jthread& thread : threads) pthread_kill(thread.native_handle(), SIGUSR1);
  threads.clear();
  EXPECT(unwound == kProbers);
}

// Its thread sleeps in a stub for longer than `sigaction` waits, on a page that nobody supplies.
SCENARIO(throws_out_of_an_endless_fault) {
  void* hole = mmap(nullptr, kHalf, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const auto faults = static_cast<int>(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY));
  uffdio_api api{.api = UFFD_API};
  uffdio_register watch{.range = {reinterpret_cast<uintptr_t>(hole), kHalf},
                        .mode = UFFDIO_REGISTER_MODE_MISSING};
  EXPECT(ioctl(faults, UFFDIO_API, &api) == 0 && ioctl(faults, UFFDIO_REGISTER, &watch) == 0);
  std::jthread sleeper;
  {
    const Probers probers;
    probers.patched();
    sleeper = std::jthread([hole] {
      try {
        probe(hole);
        _exit(1);
      } catch (int) {  // NOLINT(bugprone-empty-catch)
      }
    });
    uffd_msg fault{};
    EXPECT(read(faults, &fault, sizeof fault) == sizeof fault);
  }
  signal(SIGUSR1, [](int number) { throw number; });
  pthread_kill(sleeper.native_handle(), SIGUSR1);
}

SCENARIO(is_cancelled_at_any_instruction) {
  std::atomic<int> started = 0;
  static std::atomic<bool> is_unwound = false;
  struct Noted {
    ~Noted() { is_unwound = true; }
  };
  const Probers probers;
  probers.patched();
  std::thread thread([&] {
    const Noted noted;
    // NOLINTNEXTLINE(cert-pos47-c, concurrency-thread-canceltype-asynchronous)
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, nullptr);
    probe_for_ever(probers.table, started);
  });
  wait_until([&] { return started == 1; });
  probers.run_for(1000);
  EXPECT(!is_patched() && pthread_cancel(thread.native_handle()) == 0);
  thread.join();
  EXPECT(is_unwound);
}

SCENARIO(skips_a_prefix) {
  static std::atomic<bool> skips = false;
  const Probers probers(filled(kTableBytes, kTableTag),
                        [](const void* cell) { return probe_past_prefix(cell, skips); });
  probers.run_for(50'000);
  skips = true;
  probers.run_for(1000);
}

/// Gives the word that the prefixed load reads if it is entered after so many of its bytes.
uint64_t probe_from_within(size_t skipped) {
  const Probers probers(filled(kTableBytes, kTableTag),
                        reinterpret_cast<Probers::Probe>(+prefixed_probe));
  if (is_job() && !gets_lines()) probers.run_for(50'000);
  if (gets_lines())
    wait_until([] { return *static_cast<volatile uint8_t*>(prefixed_probe) != 0x3e; });
  return reinterpret_cast<Probers::Probe>(prefixed_probe + skipped)(probers.table);
}

SCENARIO(skips_a_prefix_through_a_pointer) {
  EXPECT(probe_from_within(1) == word_of(kTableTag, 0));
}

SCENARIO(runs_the_end_of_a_load_as_another) {
  EXPECT(probe_from_within(2) == static_cast<uint32_t>(word_of(kTableTag, 0)));
}

/// Has `use` do something to the page of the load's stub, which a plain run has free.
void use_the_stubs_place(const std::function<void(char*)>& use) {
  const Probers probers;
  probers.patched();
  char* place = nullptr;
  if (is_job()) {
    const uint8_t* jump = std::find(probe_load, probe_next, 0xe9);
    int32_t distance = 0;
    std::memcpy(&distance, jump + 1, sizeof distance);
    const uintptr_t stub = reinterpret_cast<uintptr_t>(jump) + 5 + distance;
    place = reinterpret_cast<char*>(stub / kHalf * kHalf);
  } else {
    EXPECT(munmap(place = map(kHalf), kHalf) == 0);
  }
  use(place);
  probers.run_for(1000);
}

SCENARIO(maps_where_a_stub_is) {
  use_the_stubs_place([](char* place) {
    EXPECT(mmap(place, kHalf, kReadWrite, kAnonymous | MAP_FIXED_NOREPLACE, -1, 0) == place);
  });
}

SCENARIO(maps_over_a_stub) {
  use_the_stubs_place([](char* place) {
    EXPECT(mmap(place, kHalf, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == place);
  });
}

SCENARIO(unmaps_a_stub) {
  use_the_stubs_place([](char* place) { EXPECT(munmap(place, kHalf) == 0); });
}

SCENARIO(discards_a_stub) {
  use_the_stubs_place([](char* place) { madvise(place, kHalf, MADV_DONTNEED); });
}

// Lines would have come back long before it has probed so often.
SCENARIO(discards_a_stub_behind_the_library) {
  use_the_stubs_place([](char* place) {
    const auto raw = load_raw_madvise();
    Probers().run_for(100'000);
    raw(place, kHalf, MADV_DONTNEED);
  });
}

SCENARIO(moves_over_a_stub) {
  char* other = filled(kHalf, 1);
  use_the_stubs_place([other](char* place) {
    EXPECT(mremap(other, kHalf, kHalf, MREMAP_MAYMOVE | MREMAP_FIXED, place) == place);
  });
}

SCENARIO(attaches_a_segment_over_lines) {
  char* victim = filled(kVictimBytes, kVictimTag);
  const int segment = shmget(IPC_PRIVATE, kVictimBytes, 0600);
  EXPECT(shmat(segment, nullptr, 0) != MAP_FAILED && shmctl(segment, IPC_RMID, nullptr) == 0);
  const Probers probers;
  probers.patched();
  const size_t offset = read_from_line(victim, kVictimBytes, kVictimTag);
  EXPECT(shmat(segment, victim, SHM_REMAP) == victim && probes_right(victim, offset, 0));
}

// The kernel gives the addresses away before the node has heard of the unmap.
SCENARIO(attaches_a_segment_where_another_thread_unmaps) {
  constexpr size_t kVictims = 100;
  // An address that is taken leaves the choice to the kernel, which also places the segment.
  static char taken;
  char* victims =
      static_cast<char*>(mmap(&taken, kVictims * kVictimBytes, kReadWrite, kAnonymous, -1, 0));
  size_t replaced = 0;
  for (size_t i = 0; i < kVictims; ++i) fill(victims + i * kVictimBytes, kVictimBytes, kTableTag);
  const int segment = shmget(IPC_PRIVATE, kVictimBytes, 0600);
  EXPECT(shmat(segment, nullptr, 0) != MAP_FAILED && shmctl(segment, IPC_RMID, nullptr) == 0);
  const Probers probers;
  probers.patched();
  for (char* victim = victims; victim < victims + kVictims * kVictimBytes; victim += kVictimBytes) {
    const size_t offset = read_from_line(victim, kVictimBytes, kTableTag);
    std::atomic<bool> is_unmapped = false;
    const std::jthread unmapper([&] { is_unmapped = munmap(victim, kVictimBytes) == 0; });
    // Those above stay, so that the victim's place comes to be the highest that is free.
    for (bool is_last = false; !is_last;) {
      is_last = is_unmapped;
      char* view = static_cast<char*>(shmat(segment, nullptr, 0));
      EXPECT(probes_right(view, offset, 0));
      if (view < victims) shmdt(view);
      replaced += victims <= view && view <= victim ? 1 : 0;
    }
  }
  EXPECT(replaced > kVictims / 2);
}

// The first store to a block sends that back to the kernel, and the later ones meet its return.
SCENARIO(writes_to_a_mapped_file_on_many_threads) {
  constexpr size_t kWriters = 4;
  char* table =
      map(kTableBytes, kReadWrite, MAP_PRIVATE, make_file("table", kTableBytes, kTableTag));
  EXPECT(holds(table, kTableBytes, kTableTag));
  Probers(table).patched().run_for(100'000);
  std::barrier start(kWriters);
  std::vector<std::jthread> writers(kWriters);
  for (size_t number = 0; number < kWriters; ++number) {
    writers[number] = std::jthread([&, number] {
      std::mt19937 random(number);
      for (size_t offset = number * 4 * kPage + 64; offset < kTableBytes; offset += kMiB / 2) {
        EXPECT(probes_right(table, offset, kTableTag));
        start.arrive_and_wait();
        for (const auto end = Clock::now() + number * (random() % 150) * 1us; Clock::now() < end;) {
        }
        *reinterpret_cast<volatile uint64_t*>(table + offset) = 0;
        EXPECT(probes_right(table, offset, 0));
      }
    });
  }
}

SCENARIO(probes_a_file_that_it_has_read_when_told) {
  char* table = map(kTableBytes);
  EXPECT(read(open("index", O_RDONLY), table, kTableBytes) == kTableBytes);
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  for (char line[16]; std::fgets(line, sizeof line, stdin) != nullptr && *line != '\n';) {
    EXPECT(holds(table, kTableBytes, kTableTag));
    dprintf(STDOUT_FILENO, "\n");
  }
  Probers(table).patched().run_for(100'000);
}

size_t mapped_bytes() {
  char text[128] = {};
  const int file = open("/proc/self/statm", O_RDONLY);
  EXPECT(read(file, text, sizeof text - 1) > 0 && close(file) == 0);
  return std::strtoull(text, nullptr, 10) * kHalf;
}

SCENARIO(has_an_address_limit) {
  constexpr rlimit kLimit{rlim_t{1} << 40U, rlim_t{1} << 40U};
  EXPECT(setrlimit(RLIMIT_AS, &kLimit) == 0);
  expect_no_patch();
}

SCENARIO(reserves_half_of_all_addresses) {
  const Probers probers;
  probers.patched();
  const void* arena =
      mmap(nullptr, size_t{64} << 40U, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT(arena != MAP_FAILED);
}

SCENARIO(limits_its_addresses_later) {
  constexpr size_t kSpare = 64 * kMiB;
  const char* table = filled(kTableBytes, kTableTag);
  std::vector<std::jthread> threads;
  threads.reserve(kProbers);
  std::atomic<bool> may_start = false;
  for (int i = 0; i < kProbers; ++i) {
    threads.emplace_back([&, word = size_t{1'000'003} * i](const std::stop_token& stop) mutable {
      may_start.wait(false);
      for (; !stop.stop_requested(); word += 650'011) probe(table + 8 * (word % (kTableBytes / 8)));
    });
  }
  const rlimit limit{mapped_bytes() + kSpare + 4 * kMiB, RLIM_INFINITY};
  may_start = true;
  may_start.notify_all();
  if (is_job()) wait_until(is_patched);
  EXPECT(setrlimit(RLIMIT_AS, &limit) == 0);
  map(kSpare, PROT_NONE);
}

// A stub asks for its thread's id when it waits.
SCENARIO(forbids_the_calls_of_stubs) {
  sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_gettid, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(rules), rules};
  const Probers probers;
  probers.patched();
  EXPECT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  EXPECT(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &filter) == 0);
  probers.run_for(5000);
}

SCENARIO(shares_its_thread_storage) {
  const Probers probers;
  probers.patched();
  const auto is_still_patched = [](void* /*argument*/) { return is_patched() ? 1 : 0; };
  EXPECT(status_of(clone(is_still_patched, map(kMiB) + kMiB, CLONE_VM, nullptr)) == 0);
}

SCENARIO(reads_its_own_code) {
  const Probers probers;
  for (int round = 0; round < 100; ++round) {
    probers.run_for(1000);
    EXPECT(!is_patched());
  }
}

// Stopping a thread, as ptrace does, would cut its write short.
SCENARIO(waits_in_a_long_write) {
  static char bytes[256 << 10];
  int ends[2];
  EXPECT(pipe(ends) == 0);
  const std::jthread writer([&] { EXPECT(write(ends[1], bytes, sizeof bytes) == sizeof bytes); });
  Probers().patched();
  wait_until([] { return !is_patched(); });
  char part[kHalf];
  for (size_t left = sizeof bytes; left > 0;) left -= read(ends[0], part, sizeof part);
}

// The instruction after the load gets another encoding with the same meaning.
SCENARIO(changes_its_code) {
  const char* table = filled(kTableBytes, kTableTag);
  Probers(table).patched();
  EXPECT(mprotect(probe_load, kHalf, kReadWrite) == 0 && !is_patched());
  std::ranges::copy(std::array<uint8_t, 3>{0x48, 0x8b, 0xc2}, probe_next);
  EXPECT(mprotect(probe_load, kHalf, PROT_READ | PROT_EXEC) == 0);
  Probers(table).run_for(20'000);
  EXPECT(!is_patched());
}

SCENARIO(generates_code) {
  constexpr size_t kCodeBytes = 7;
  const Probers probers;
  probers.patched();
  char* code = map(kHalf, kReadWrite | PROT_EXEC);
  std::memcpy(code, probe_load, kCodeBytes);
  Probers(probers.table, reinterpret_cast<Probers::Probe>(code)).run_for(20'000);
  EXPECT(!is_patched() && std::memcmp(code, probe_load, kCodeBytes) == 0);
}

SCENARIO(stops_probing) {
  Probers().patched();
  wait_until([] { return !is_patched(); });
}

SCENARIO(is_left_alone) { expect_no_patch(); }

SCENARIO(is_left_alone_after_setting_its_title) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    char* original = std::exchange(*entry, strdup(*entry));
    std::memset(original, 0, std::strlen(original));
  }
  expect_no_patch();
}

}  // namespace

int main(int count, char** arguments) { return kit::run_scenario(count, arguments); }

// Calls of the C library that the agent must not merely pass on.

#include <grp.h>
#include <linux/capability.h>
#include <linux/sched.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "kit.h"

// NOLINTBEGIN(*-reserved-identifier, *-identifier-naming): fork takes this lock of the C library.
extern "C" void _IO_list_lock();
extern "C" void _IO_list_unlock();
// NOLINTEND(*-reserved-identifier, *-identifier-naming)

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

char* heap = nullptr;

[[noreturn]] __attribute__((force_align_arg_pointer)) void check_heap() {
  EXPECT(holds(heap, kOverflow, 1));
  fill(heap, kOverflow, 2);
  EXPECT(holds(heap, kOverflow, 2) && (!is_job() || resident_bytes() < 24 * kMiB));
  _exit(0);
}

// libc's `syscall` returns on the child's stack, to whatever address lies there.
char* stack_that_returns_to(void (*function)()) {
  char* top = map(kMiB) + kMiB - 16;
  std::memcpy(top, &function, sizeof function);
  return top;
}

void start_checking_heap() {
  EXPECT(munmap(map(kHalf), kHalf) == 0);
  check_heap();
}

[[noreturn]] __attribute__((force_align_arg_pointer)) void start_using_wiped_heap() {
  EXPECT(holds(heap, kMiB / 4, 0));
  fill(heap, kMiB / 2, 2);
  churn();
  EXPECT(holds(heap, kMiB / 2, 2) && holds(heap + kMiB / 2, kMiB / 2, 0));
  _exit(0);
}

bool is_resident(char* memory, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kHalf) {
    if (!is_present(memory + at)) return false;
  }
  return true;
}

void expect_to_stay(char* memory, size_t bytes) {
  fill(memory, bytes, 1);
  madvise(memory, bytes, MADV_PAGEOUT);
  churn();
  churn();
  EXPECT(is_resident(memory, bytes) && holds(memory, bytes, 1));
}

__attribute__((noinline)) void discard_below(size_t offset) {
  static_cast<volatile char*>(alloca(offset + 1))[0] = 1;
  uintptr_t top = 0;
  asm volatile("mov %%rsp, %0" : "=r"(top));
  // The call needs room for its return address.
  char* end = reinterpret_cast<char*>((top - 16) / kHalf * kHalf);
  EXPECT(madvise(end - 8 * kHalf, 8 * kHalf, MADV_DONTNEED) == 0);
}

using InChild = std::function<void(const std::function<void()>&)>;

void in_raw_child(const std::function<void()>& body) {
  static const auto raw = from_library();
  const long child = raw(SYS_fork, nullptr, 0, 0, 0, 0);
  if (child == 0) {
    body();
    _exit(0);
  }
  EXPECT(status_of(static_cast<pid_t>(child)) == 0);
}

// A job's raw call is refused, and so the C library gives the advice.
long advise_by_raw_call(void* memory, size_t bytes, int advice) {
  static const auto raw = from_library();
  const long result = raw(SYS_madvise, memory, bytes, advice, 0, 0);
  EXPECT(result == (is_job() ? -EINVAL : 0));
  return is_job() ? madvise(memory, bytes, advice) : result;
}

/// Forks again and again while a thread repeats `change`.
void fork_beside(const std::function<void()>& change, const std::function<void()>& child,
                 const InChild& start = in_child) {
  const std::jthread thread([&](const std::stop_token& stop) {
    for (unsigned round = 0; !stop.stop_requested(); ++round) {
      usleep(round * 37 % 1000);
      change();
    }
  });
  for (int round = 0; round < 150; ++round) start(child);
}

// A child that finds `is_ordinary` set was copied while the memory had no advice.
// One that finds `is_wiped` set was copied while it had MADV_WIPEONFORK.
// In between it has both the resident pages and the evicted ones, or neither.
void advise_during_forks(const std::function<long(void*, size_t, int)>& advise,
                         const InChild& start = in_child) {
  static std::atomic<bool> is_ordinary = true;
  static std::atomic<bool> is_wiped = false;
  char* memory = filled(kMiB, 1);
  churn();
  struct Advice {
    int first, second;
    size_t resident_bytes;
  };
  for (const Advice advice :
       {Advice{MADV_DONTFORK, MADV_DOFORK, 0}, Advice{MADV_WIPEONFORK, MADV_KEEPONFORK, 0},
        Advice{MADV_WIPEONFORK, MADV_KEEPONFORK, kHalf}}) {
    fork_beside(
        [&] {
          EXPECT(holds(memory, advice.resident_bytes, 1));
          is_ordinary = false;
          EXPECT(advise(memory, kMiB, advice.first) == 0);
          is_wiped = advice.first == MADV_WIPEONFORK;
          usleep(500);
          is_wiped = false;
          EXPECT(advise(memory, kMiB, advice.second) == 0);
          is_ordinary = true;
        },
        [&] {
          EXPECT(!is_ordinary || holds(memory, 4 * kHalf, 1));
          EXPECT(!is_wiped || holds(memory + kMiB / 2, 4 * kHalf, 0));
          unsigned char unused = 0;
          if (mincore(memory, kHalf, &unused) != 0) return;
          EXPECT(holds(memory, 4 * kHalf, holds(memory, kHalf, 0) ? 0 : 1));
        },
        start);
  }
}

void expect_threads_to_be_alike() {
  std::set<std::string> identities;
  size_t threads = 0;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream status(thread.path() / "status");
    std::string identity;
    for (std::string line; std::getline(status, line);) {
      for (const char* field : {"Uid:", "Gid:", "Groups:", "CapPrm:", "CapEff:"})
        identity += line.starts_with(field) ? line : "";
    }
    identities.insert(identity);
    ++threads;
  }
  EXPECT(threads == (is_job() ? 2 : 1) && identities.size() == 1);
}

__attribute__((noinline)) void call_hooks(const std::stop_token& stop) {
  char* block = map(16 * kHalf);
  char* frame = static_cast<char*>(__builtin_frame_address(0));
  frame -= reinterpret_cast<uintptr_t>(frame) % kHalf;
  while (!stop.stop_requested()) {
    madvise(frame - 2 * kHalf, 4 * kHalf, MADV_PAGEOUT);
    EXPECT(mprotect(block, 16 * kHalf, kReadWrite) == 0);
    EXPECT(mmap(block, 16 * kHalf, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == block);
  }
}

// Only the top of a thread's stack is never paged.
void call_hooks_from_deep_stack(const std::stop_token& stop) {
  volatile char deep[200'000];
  deep[0] = 1;
  call_hooks(stop);
  EXPECT(deep[0] == 1);
}

}  // namespace

SCENARIO(forks_by_clone3) {
  heap = filled(kOverflow, 1);
  clone_args request{.exit_signal = SIGCHLD};
  const long child = syscall(SYS_clone3, &request, sizeof request);
  if (child == 0) check_heap();
  EXPECT(child > 0 && status_of(static_cast<pid_t>(child)) == 0 && holds(heap, kOverflow, 1));
  for (void* bad : {static_cast<void*>(nullptr), static_cast<void*>(map(kHalf, PROT_NONE))})
    EXPECT(syscall(SYS_clone3, bad, sizeof request) == -1 && errno == EFAULT);
}

SCENARIO(forks_onto_a_stack_by_syscall) {
  heap = filled(kOverflow, 1);
  const long child =
      syscall(SYS_clone, SIGCHLD, stack_that_returns_to(start_checking_heap), 0, 0, 0);
  EXPECT(child > 0 && status_of(static_cast<pid_t>(child)) == 0 && holds(heap, kOverflow, 1));
}

SCENARIO(advises_during_forks) { advise_during_forks(madvise); }

SCENARIO(overflow_and_advise_by_raw_calls_during_forks) { advise_during_forks(advise_by_raw_call); }

SCENARIO(overflow_and_advise_during_raw_forks) { advise_during_forks(madvise, in_raw_child); }

SCENARIO(overflow_and_advise_by_raw_calls_during_raw_forks) {
  advise_during_forks(advise_by_raw_call, in_raw_child);
}

// The child runs before it has an agent, as it does in another library's fork handler.
SCENARIO(child_uses_wiped_memory_before_its_agent) {
  heap = filled(kMiB, 1);
  EXPECT(madvise(heap, kMiB, MADV_WIPEONFORK) == 0);
  churn();
  const long child =
      syscall(SYS_clone, SIGCHLD, stack_that_returns_to(start_using_wiped_heap), 0, 0, 0);
  EXPECT(child > 0 && status_of(static_cast<pid_t>(child)) == 0 && holds(heap, kMiB, 1));
}

// Every other half has no access, so eviction leaves each page incomplete, to be loaded again.
SCENARIO(forks_while_wiped_memory_is_evicted) {
  constexpr size_t kBytes = 128 * kHalf;
  churn();
  for (int round = 0; round < 60; ++round) {
    char* memory = filled(kBytes, 1);
    EXPECT(madvise(memory, kBytes, MADV_WIPEONFORK) == 0);
    for (size_t at = 0; at < kBytes; at += 2 * kHalf)
      EXPECT(mprotect(memory + at, kHalf, PROT_NONE) == 0);
    madvise(memory, kBytes, MADV_PAGEOUT);
    usleep(round * 37 % 2000);
    in_child([&] { EXPECT(mprotect(memory, kBytes, PROT_READ) == 0 && holds(memory, kBytes, 0)); });
    EXPECT(munmap(memory, kBytes) == 0);
  }
}

// A child that finds `is_wiped` set was copied before the memory was replaced.
SCENARIO(replaces_wiped_memory_during_forks) {
  constexpr size_t kBytes = 16 * kHalf;
  static std::atomic<bool> is_wiped = false;
  churn();
  char* memory = map(kBytes);
  fork_beside(
      [&] {
        is_wiped = false;
        EXPECT(mmap(memory, kBytes, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == memory);
        usleep(2000);
        fill(memory, kBytes, 1);
        madvise(memory, kBytes, MADV_PAGEOUT);
        EXPECT(madvise(memory, kBytes, MADV_WIPEONFORK) == 0);
        is_wiped = true;
        usleep(1000);
      },
      [&] { EXPECT(!is_wiped || holds(memory, kBytes, 0)); });
}

// Inside a hook, the handler's own call would wait for ever.
SCENARIO(ignored_signal_gets_a_handler_beside_hooks) {
  static std::atomic<int> handled = 0;
  const auto use_hooks = [] { EXPECT(munmap(map(kHalf), kHalf) == 0); };
  churn();
  std::jthread caller([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) use_hooks();
  });
  for (int round = 1; round <= 300; ++round) {
    EXPECT(signal(SIGURG, [](int) { handled += munmap(map(kHalf), kHalf) + 1; }) != SIG_ERR);
    EXPECT(pthread_kill(caller.native_handle(), SIGURG) == 0);
    while (handled != round) usleep(100);
    EXPECT(signal(SIGURG, SIG_DFL) != SIG_ERR);
    usleep(300);
  }
}

SCENARIO(maps_locked_memory) {
  expect_to_stay(map(16 * kHalf, kReadWrite, kAnonymous | MAP_LOCKED), 16 * kHalf);
}

// In a plain run nothing is evicted, and the limit of locked memory would refuse the churn.
SCENARIO(locks_future_memory) {
  EXPECT(mlockall(MCL_FUTURE) == 0);
  char* mapped = map(16 * kHalf);
  char* opened = map(16 * kHalf, PROT_NONE);
  EXPECT(mprotect(opened, 16 * kHalf, kReadWrite) == 0);
  if (!is_job()) EXPECT(munlockall() == 0);
  expect_to_stay(mapped, 16 * kHalf);
  expect_to_stay(opened, 16 * kHalf);
}

SCENARIO(what_was_locked_stays_so_when_its_mapping_grows) {
  char* memory = filled(4 * kHalf, 1);
  EXPECT(mlock(memory, 4 * kHalf) == 0);
  for (const auto [before, after] : {std::pair(4 * kHalf, 5 * kMiB), {5 * kMiB, 6 * kMiB}}) {
    memory = static_cast<char*>(mremap(memory, before, after, MREMAP_MAYMOVE));
    EXPECT(memory != MAP_FAILED);
    expect_to_stay(memory, 4 * kHalf);
  }
}

SCENARIO(grows_a_locked_file_again_and_again) {
  constexpr size_t kStep = 4 * kHalf;
  EXPECT(mlock(map(kHalf), kHalf) == 0);
  const int file = memfd_create("file", 0);
  EXPECT(ftruncate(file, 4 * kStep) == 0);
  void* memory = map(kStep, kReadWrite, MAP_SHARED | MAP_LOCKED, file);
  for (size_t bytes = kStep; bytes < 4 * kStep; bytes += kStep) {
    memory = mremap(memory, bytes, bytes + kStep, MREMAP_MAYMOVE);
    EXPECT(memory != MAP_FAILED);
  }
  churn();
}

// The node is full, so what is added must wait for evictions.
SCENARIO(grows_what_a_library_has_locked) {
  constexpr size_t kStep = 64 * kHalf;
  filled(kOverflow, 1);
  void* memory = filled(kStep, 2);
  EXPECT(from_library()(SYS_mlock, memory, kStep, 0, 0, 0) == 0);
  memory = mremap(memory, kStep, 4 * kMiB, MREMAP_MAYMOVE);
  EXPECT(memory != MAP_FAILED && holds(memory, kStep, 2));
  fill(memory, 4 * kMiB, 3);
  EXPECT(holds(memory, 4 * kMiB, 3));
}

// An idle thread gives back the stack below it. The call comes at each distance from a page's
// start.
SCENARIO(discards_its_stack_up_to_its_last_frame) {
  for (int round = 0; round < 2; ++round, churn()) {
    std::jthread([] {
      for (size_t offset = 0; offset < kHalf; offset += 16) discard_below(offset);
    }).join();
  }
}

SCENARIO(locked_memory_outgrows_the_node) {
  char* memory = filled(4 * kHalf, 1);
  churn();
  EXPECT(mlock(memory, 4 * kHalf) == 0);
  memory = static_cast<char*>(mremap(memory, 4 * kHalf, 6 * kMiB, MREMAP_MAYMOVE));
  EXPECT(memory != MAP_FAILED && holds(memory, 4 * kHalf, 1));
  fill(memory, 6 * kMiB, 2);
  churn();
  EXPECT((!is_job() || !is_resident(memory, 6 * kMiB)) && holds(memory, 6 * kMiB, 2));
}

SCENARIO(overflow_after_locking_everything) {
  char* memory = filled(16 * kHalf, 1);
  EXPECT(mlockall(MCL_CURRENT) == 0);
  expect_to_stay(memory, 16 * kHalf);
}

SCENARIO(stack_mapping_grows) {
  char* memory = map(kMiB, kReadWrite, kAnonymous | MAP_STACK);
  fill(memory, kMiB, 1);
  churn();
  memory = static_cast<char*>(mremap(memory, kMiB, 2 * kMiB, MREMAP_MAYMOVE));
  EXPECT(memory != MAP_FAILED && holds(memory, kMiB, 1) && holds(memory + kMiB, kMiB, 0));
}

SCENARIO(overflow_and_give_up_root) {
  constexpr gid_t kGroups[] = {5, 6};
  char* memory = filled(kOverflow, 1);
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  __user_cap_data_struct only_ids[2] = {};
  only_ids[0].effective = only_ids[0].permitted = 1U << CAP_SETUID | 1U << CAP_SETGID;
  const std::function<long()> steps[] = {[] { return seteuid(7); },
                                         [] { return seteuid(0); },
                                         [&] { return syscall(SYS_capset, &header, only_ids); },
                                         [&] { return setgroups(2, kGroups); },
                                         [] { return syscall(SYS_setresgid, 7, 8, 9); },
                                         [] { return setuid(65534); }};
  for (const auto& step : steps) {
    EXPECT(step() == 0);
    expect_threads_to_be_alike();
  }
  churn();
  EXPECT(holds(memory, kOverflow, 1));
}

SCENARIO(overflow_beside_hooks_on_deep_stacks) {
  constexpr size_t kPart = 6 * kMiB;
  std::jthread callers[8];
  for (std::jthread& caller : callers) caller = std::jthread(call_hooks_from_deep_stack);
  std::jthread readers[8];
  for (std::jthread& reader : readers) {
    reader = std::jthread([] {
      const char* memory = filled(kPart, 1);
      for (int round = 0; round < 10; ++round) EXPECT(holds(memory, kPart, 1));
    });
  }
}

SCENARIO(overflow_in_small_pieces) {
  std::vector<char*> pieces;
  for (uint64_t tag = 1; tag <= 100; ++tag) pieces.push_back(filled(kMiB, tag));
  // This one came while the process still fitted.
  EXPECT(madvise(pieces[5], kMiB, MADV_PAGEOUT) == 0);
  for (int left = 600; is_present(pieces[5]); usleep(100'000)) EXPECT(--left > 0);
  EXPECT(resident_bytes() < 76 * kMiB);
  for (uint64_t tag = 1; tag <= 100; ++tag) EXPECT(holds(pieces[tag - 1], kMiB, tag));
}

// With a third mapping for each, the kernel's 65,530 would run out.
SCENARIO(overflow_with_stacks_of_coroutines) {
  constexpr size_t kBytes = 32 * kHalf;
  std::vector<char*> tops;
  while (tops.size() < 23'000) {
    char* stack = map(kBytes, kReadWrite, kAnonymous | MAP_STACK);
    EXPECT(mprotect(stack, kHalf, PROT_NONE) == 0);
    tops.push_back(stack + kBytes - kHalf);
    fill(tops.back(), kHalf, tops.size());
  }
  for (size_t i = 0; i < tops.size(); ++i) EXPECT(holds(tops[i], kHalf, i + 1));
  EXPECT(resident_bytes() < 76 * kMiB);
}

// The process fits as the library first comes, and is paged the second time.
SCENARIO(overflow_with_a_librarys_array) {
  constexpr size_t kBytes = 96 * kMiB;
  for (const uint64_t tag : {1, 2}) {
    void* library = dlopen("./job_array_library", RTLD_NOW);
    auto* array = static_cast<char*>(dlsym(library, "array"));
    EXPECT(array[kBytes / 2] == 1 && holds(array, kMiB, 0));
    fill(array, kBytes, tag);
    EXPECT(dlclose(dlopen("libanl.so.1", RTLD_NOW)) == 0 && dlopen("absent", RTLD_NOW) == nullptr);
    in_child([&] { EXPECT(holds(array, kMiB, tag)); });
    EXPECT(holds(array, kBytes, tag) && resident_bytes() < 32 * kMiB && dlclose(library) == 0);
  }
}

SCENARIO(overflow_and_fork_in_an_empty_root) {
  heap = filled(kOverflow, 1);
  EXPECT(std::filesystem::create_directories("empty") && chroot("empty") == 0);
  in_child([] { EXPECT(holds(heap, kOverflow, 1)); });
}

SCENARIO(overflow_and_fork_up_to_a_limit) {
  heap = filled(kOverflow, 1);
  const rlimit limit{30, 30};
  int gate[2];
  EXPECT(setrlimit(RLIMIT_NPROC, &limit) == 0 && pipe(gate) == 0);
  std::vector<pid_t> children(20);
  for (pid_t& child : children) {
    child = start_child([&] { EXPECT(close(gate[1]) == 0 && read(gate[0], heap, 1) == 0); });
    usleep(20'000);
  }
  EXPECT(close(gate[1]) == 0);
  for (const pid_t child : children) EXPECT(status_of(child) == 0);
}

// For each line of input it checks all that it has, and says so.
SCENARIO(wait_beside_hooks_on_deep_stacks) {
  const char* memory = filled(kOverflow, 1);
  std::jthread callers[4];
  for (std::jthread& caller : callers) caller = std::jthread(call_hooks_from_deep_stack);
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT(holds(memory, kOverflow, 1));
  });
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  while (std::getchar() != EOF) {
    EXPECT(holds(memory, kMiB, 1) && munmap(filled(kHalf, 2), kHalf) == 0);
    dprintf(STDOUT_FILENO, "right\n");
  }
}

// Julia writes its code that way, which overrides the protection.
SCENARIO(uses_its_memory_file) {
  constexpr size_t kBytes = 16 * kHalf;
  const int file = open("/proc/self/mem", O_RDWR);
  const auto at = [](const char* memory) { return reinterpret_cast<off_t>(memory); };
  char* buffer = map(kBytes);
  for (const int protection : {kReadWrite, PROT_READ | PROT_EXEC, PROT_NONE}) {
    char* memory = filled(4 * kBytes, 1);
    char* untouched = map(kBytes, protection);
    EXPECT(mprotect(memory, 4 * kBytes, protection) == 0);
    churn();
    EXPECT(pread(file, buffer, kBytes, at(memory)) == kBytes && holds(buffer, kBytes, 1));
    EXPECT(lseek(file, at(memory + 2 * kBytes), SEEK_SET) > 0 && read(file, buffer, 8) == 8);
    EXPECT(*reinterpret_cast<uint64_t*>(buffer) == word_of(1, 2 * kBytes / 8));
    fill(buffer, kBytes, 2);
    for (const char* to : {memory, memory + kBytes, untouched})
      EXPECT(pwrite(file, buffer, kBytes, at(to)) == kBytes);
    EXPECT(lseek(file, at(memory + 3 * kBytes), SEEK_SET) > 0 && write(file, buffer, 8) == 8);
    EXPECT(mprotect(memory, 4 * kBytes, PROT_READ) == 0 &&
           mprotect(untouched, kBytes, PROT_READ) == 0);
    churn();
    for (const char* to : {memory, memory + kBytes, untouched}) EXPECT(holds(to, kBytes, 2));
    EXPECT(holds(memory + 3 * kBytes, 8, 2));
  }
  EXPECT(munmap(buffer + kHalf, kHalf) == 0 && pread(file, buffer, 8, at(buffer + kHalf)) == -1 &&
         errno == EIO);
}

SCENARIO(uses_its_memory_file_beyond_a_resident_page) {
  constexpr size_t kBytes = 16 * kHalf;
  const int file = open("/proc/self/mem", O_RDWR);
  char* source = filled(kBytes, 1);
  char* target = filled(kBytes, 2);
  churn();
  char* buffer = filled(kBytes, 3);
  const auto seek_to_resident = [file](char* memory) {
    fill(memory, kHalf, 1);
    return lseek(file, reinterpret_cast<off_t>(memory), SEEK_SET) > 0;
  };
  EXPECT(seek_to_resident(source) && read(file, buffer, kBytes) == kBytes);
  EXPECT(seek_to_resident(target) && write(file, buffer, kBytes) == kBytes);
  EXPECT(holds(target, kBytes, 1));
}

// It fits, so the fork leaves its dirty pages write-protected.
SCENARIO(keep_patching_code_after_a_fork) {
  constexpr size_t kBytes = 16 * kMiB;
  const int file = open("/proc/self/mem", O_RDWR);
  char* code = filled(kBytes, 1);
  in_child([] {});
  EXPECT(mprotect(code, kBytes, PROT_READ | PROT_EXEC) == 0);
  for (size_t at = 0; at < kBytes; at += kMiB)
    EXPECT(pwrite(file, "x", 1, reinterpret_cast<off_t>(code + at)) == 1 && code[at] == 'x');
}

// Linux allows it from 6.17.
SCENARIO(moves_two_mappings_at_once) {
  char* memory = filled(kOverflow, 1);
  EXPECT(mprotect(memory, kHalf, PROT_READ) == 0);
  char* target = map(kOverflow, PROT_NONE);
  void* moved = mremap(memory, kOverflow, kOverflow, MREMAP_MAYMOVE | MREMAP_FIXED, target);
  if (!is_job() && moved == MAP_FAILED) return;
  EXPECT(moved == target && holds(target, kOverflow, 1));
  EXPECT(read(open("/dev/zero", O_RDONLY), target, 1) == -1 && errno == EFAULT);
}

// The node lets only the first pieces be locked.
SCENARIO(grows_what_it_has_locked_in_pieces) {
  constexpr size_t kBytes = 4 * kMiB;
  churn();
  char* memory = filled(kBytes, 1);
  for (size_t at = 0; at < kBytes; at += kMiB / 2) {
    if (mlock(memory + at, kMiB / 2) != 0) return;
  }
  void* grown = mremap(memory, kBytes, kBytes + kMiB, MREMAP_MAYMOVE);
  EXPECT(grown != MAP_FAILED && holds(grown, kBytes, 1));
}

// The kernel refuses the whole of each call, and then has changed nothing.
SCENARIO(sealed_page_stops_whole_calls) {
  constexpr long kSeal = 462;
  constexpr size_t kBytes = 3 * kOverflow;
  char* memory = map(kBytes);
  char* target = map(kBytes, PROT_NONE);
  fill(memory, kHalf, 1);
  const bool is_sealed = syscall(kSeal, memory + kBytes - 2 * kHalf, kHalf, 0) == 0;
  if (is_sealed) EXPECT(munmap(memory, kBytes) == -1 && holds(memory, kHalf, 1));
  churn();
  if (!is_sealed) return;
  char* rest = memory + kBytes - 2 * kHalf;
  EXPECT(mremap(rest, 2 * kHalf, 2 * kHalf, MREMAP_MAYMOVE | MREMAP_FIXED, target) == MAP_FAILED);
}

SCENARIO(moves_a_mapping_that_may_not_grow) {
  churn();
  void* ring = nullptr;
  if (syscall(SYS_io_setup, 256, &ring) != 0) return;
  size_t bytes = 0;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("[aio]") == std::string::npos) continue;
    bytes = std::strtoull(&line[line.find('-') + 1], nullptr, 16) - reinterpret_cast<size_t>(ring);
  }
  char* target = map(bytes, PROT_NONE);
  EXPECT(mremap(ring, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, target) == target);
}

// Nothing is mapped between the table and the line of input.
SCENARIO(wait_and_map_more) {
  churn();
  char* table = map(kOverflow);
  std::memset(table, 7, kOverflow);
  char line[32];
  EXPECT(write(STDOUT_FILENO, line, std::snprintf(line, sizeof line, "ready %d\n", getpid())) > 0);
  EXPECT(read(STDIN_FILENO, line, 1) == 1);
  map(kMiB);
  EXPECT(std::count(table, table + kOverflow, 7) == kOverflow);
}

SCENARIO(hooks_take_no_descriptor) {
  const int file = make_file("table", kOverflow, 1);
  std::atomic<bool> is_done = false;
  const int lowest = dup(file);
  const std::jthread other([&] {
    for (int round = 0; round < 200; ++round) {
      for (char* memory : {map(kOverflow), map(kOverflow, PROT_READ, MAP_PRIVATE, file)}) {
        if (round % 20 == 0) EXPECT(mprotect(memory, 4 * kMiB, PROT_NONE) == 0);
        EXPECT(munmap(memory, kOverflow) == 0);
      }
    }
    is_done = true;
  });
  close(make_file("lock", 1, 1));
  while (!is_done) {
    EXPECT(close(lowest) == 0 && open("lock", O_RDONLY) == lowest);
    EXPECT(flock(lowest, LOCK_EX | LOCK_NB) == 0);
  }
}

// Each is held inside fork until all are, and for longer than the node keeps their room.
SCENARIO(many_threads_fork_at_once) {
  constexpr int kThreads = 8;
  static std::atomic<int> forking = 0;
  const char* table = filled(kOverflow, 1);
  std::vector<std::jthread> threads(kThreads);
  _IO_list_lock();
  for (std::jthread& thread : threads) {
    thread = std::jthread([table] {
      ++forking;
      in_child([table] { EXPECT(holds(table, kHalf, 1)); });
    });
  }
  while (forking < kThreads) usleep(1000);
  sleep(4);
  _IO_list_unlock();
}

SCENARIO(huge_pages_that_a_fork_has_shared_leave) {
  constexpr size_t kHuge = 2 * kMiB;
  std::vector<char*> arenas;
  for (uint64_t tag = 1; tag <= 20; ++tag) {
    char* arena = arenas.emplace_back(map(kHuge));
    madvise(arena, kHuge, MADV_HUGEPAGE);
    fill(arena, kHuge, tag);
    if (tag % 4 != 0) continue;
    const pid_t child = start_child([] { pause(); });
    for (size_t i = tag - 4; i < tag; ++i) fill(arenas[i], 8, i + 1);
    EXPECT(kill(child, SIGKILL) == 0 && status_of(child) == SIGKILL);
    // The child's reservation must be free for the next, or the parent would lose its huge pages.
    usleep(300'000);
  }
  const auto stays = [](char* arena) { return is_present(arena + kMiB); };
  char* rival = map(4 * kOverflow);
  for (uint64_t pass = 1; is_job() && std::ranges::any_of(arenas, stays); ++pass) {
    EXPECT(pass < 20);
    fill(rival, 4 * kOverflow, pass);
  }
  for (uint64_t tag = 0; const char* arena : arenas) EXPECT(holds(arena, kHuge, ++tag));
}

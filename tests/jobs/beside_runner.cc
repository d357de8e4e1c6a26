// A job for test_runners.py. A thread misses pages for ever. Once a runner has started,
// `job_beside_runner ACT` does something that it could disturb, and prints what came of it.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <fstream>
#include <functional>
#include <iostream>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "hidden_call.h"

namespace {

constexpr size_t kWords = size_t{6} << 20U;
constexpr size_t kPage = 4096;
constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;

std::atomic<uint64_t> probes = 0;
std::atomic<int> signals = 0;
/// Only a scout, which reads zeros from the table's missing pages, reads here.
const volatile char* volatile bait = "";

char* map(size_t bytes, uintptr_t at = 0) {
  return static_cast<char*>(mmap(reinterpret_cast<void*>(at), bytes, PROT_READ | PROT_WRITE,
                                 kAnonymous | (at != 0 ? MAP_FIXED : 0), -1, 0));
}

[[noreturn]] void miss_for_ever() {
  auto* table = reinterpret_cast<volatile uint64_t*>(map(kWords * sizeof(uint64_t)));
  for (uint64_t i = 0; i < kWords; ++i) table[i] = i * i * 0x9e3779b97f4a7c15ULL | 1U;
  for (uint64_t key = 1;; ++probes) {
    key = key * 6364136223846793005ULL + 1;
    if (table[(key >> 32U) % kWords] == 0) (void)*bait;
  }
}

void await_probes(uint64_t count) {
  for (const uint64_t end = probes + count; probes < end;) usleep(1000);
}

/// Where a runner can write, or 0.
uintptr_t span() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("pagelend-scout") != std::string::npos && line.find("rw-s") != std::string::npos)
      return std::stoul(line, nullptr, 16);
  }
  return 0;
}

uintptr_t await_runner() {
  for (;; usleep(1000)) {
    const uintptr_t found = span();
    await_probes(300);
    if (found != 0 && span() == found) return found;
  }
}

bool has_children() { return waitpid(-1, nullptr, WNOHANG | __WALL) >= 0; }

bool sees_no_child_while_one_starts() {
  std::atomic<bool> has_seen = false;
  std::jthread waiter([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) has_seen = has_seen || has_children();
  });
  await_runner();
  return !has_seen;
}

bool forks_without_it() {
  await_runner();
  if (fork() == 0) _exit(span() == 0 ? 0 : 1);
  int status = 0;
  wait(&status);
  while (signals == 0) usleep(1000);
  --signals;
  return status == 0;
}

bool gets_one_after_a_spawn() {
  std::string name = "/bin/true";
  const std::array<char*, 2> words{name.data(), nullptr};
  if (posix_spawn(nullptr, words[0], nullptr, nullptr, words.data(), environ) != 0) return false;
  wait(nullptr);
  while (signals == 0) usleep(1000);
  --signals;
  return await_runner() != 0;
}

bool maps_over_its_span() {
  constexpr size_t kBytes = size_t{1} << 20U;
  const char* own = map(kBytes, await_runner());
  await_probes(3000);
  return std::count(own, own + kBytes, 0) == kBytes;
}

// The call returns only if the runner has just gone. It then gives the addresses back for the next.
bool maps_over_its_span_by_a_raw_call() {
  for (int round = 0; round < 10; ++round) {
    const uintptr_t at = await_runner();
    hidden_call(SYS_mmap, at, kPage, PROT_READ | PROT_WRITE, kAnonymous | MAP_FIXED, -1);
    munmap(reinterpret_cast<void*>(at), kPage);
  }
  return true;
}

bool attaches_over_its_span_by_a_raw_call() {
  constexpr size_t kBytes = size_t{4} << 20U;
  const long segment = shmget(IPC_PRIVATE, kBytes, 0600);
  const auto* view = static_cast<const char*>(shmat(segment, nullptr, SHM_RDONLY));
  shmctl(segment, IPC_RMID, nullptr);
  for (int round = 0; round < 5; ++round) {
    const long result = hidden_call(SYS_shmat, segment, await_runner(), SHM_REMAP);
    if (result < 0) std::cerr << "the segment was refused\n";
    await_probes(1000);
    if (std::count(view, view + kBytes, 0) != kBytes) return false;
  }
  return true;
}

/// As a collector does that scans every mapping. Its input ends once the runner has gone.
bool finds_what_its_maps_had_shown() {
  auto* const listed = reinterpret_cast<void*>(await_runner());
  std::cout << "listed\n" << std::flush;
  std::cin.get();
  for (int look = 0; look < 2000; ++look, usleep(500)) {
    if (msync(listed, kPage, MS_ASYNC) != 0) return false;
  }
  return true;
}

bool has_all_of_its_limit() {
  constexpr rlim_t kBytes = rlim_t{3} << 30U;
  await_runner();
  const rlimit limit{kBytes, kBytes};
  setrlimit(RLIMIT_AS, &limit);
  await_probes(3000);
  return span() == 0 && mmap(nullptr, kBytes / 2, PROT_NONE, kAnonymous, -1, 0) != MAP_FAILED;
}

// A raw call passes no hook of this process, just as another process's prlimit.
bool has_all_of_a_limit_from_outside() {
  constexpr rlim_t kBytes = rlim_t{3} << 30U;
  await_runner();
  const rlimit limit{kBytes, kBytes};
  long result = SYS_setrlimit;
  asm volatile("syscall" : "+a"(result) : "D"(RLIMIT_AS), "S"(&limit) : "rcx", "r11", "memory");
  return result == 0 && mmap(nullptr, kBytes / 2, PROT_NONE, kAnonymous, -1, 0) != MAP_FAILED;
}

bool reserves_half_of_all_addresses() {
  await_runner();
  return mmap(nullptr, size_t{64} << 40U, PROT_NONE, kAnonymous, -1, 0) != MAP_FAILED;
}

// The runner has just read the page, and so does not ask again.
bool keeps_a_discarded_page_empty() {
  char* pages = map(512 * kPage);
  bait = pages;
  await_runner();
  for (int round = 0; round < 100; ++round) {
    *pages = 1;
    await_probes(20);
    madvise(pages, 512 * kPage, MADV_DONTNEED);
    await_probes(20);
    unsigned char is_present = 0;
    mincore(pages, kPage, &is_present);
    if (is_present != 0) return false;
  }
  return true;
}

bool outlives_loads_of_unmapped_memory() {
  await_runner();
  for (int round = 0; round < 50; ++round) {
    char* page = map(kPage);
    *page = 1;
    bait = page;
    await_probes(20);
    munmap(page, kPage);
    await_probes(20);
  }
  return true;
}

bool gets_none() {
  await_probes(10'000);
  return span() == 0;
}

bool has_none_after(const std::function<bool()>& gets_code) {
  await_runner();
  return gets_code() && span() == 0 && gets_none();
}

int run_as_only_child(char** command, bool reaps_late) {
  std::array<int, 2> cue{};
  char go = 0;
  if (pipe(cue.data()) != 0) return 1;
  const pid_t child = fork();
  if (child == 0) _exit(read(cue[0], &go, 1) == 1 ? execv(*command, command) : 1);
  if (reaps_late) prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (write(cue[1], &go, 1) != 1) return 1;
  int status = 0;
  return wait(&status) == child && status == 0 && !has_children() ? 0 : 1;
}

int run_with_threads_only(char** command) {
  auto code = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, CLONE_THREAD, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog filter{code.size(), code.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0 ? execv(*command, command) : 1;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  for (const int number : {SIGCHLD, SIGSEGV, SIGBUS, SIGIO, SIGSYS}) {
    (void)signal(number, [](int) { ++signals; });
  }
  const std::string act = argv[1];
  if (act == "reap" || act == "reaper-of") prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (act == "parent-of" || act.ends_with("reaper-of"))
    return run_as_only_child(argv + 2, act == "late-reaper-of");
  if (act == "sandbox-of") return run_with_threads_only(argv + 2);
  std::thread(miss_for_ever).detach();
  const std::map<std::string, std::function<bool()>> acts{
      {"wait", sees_no_child_while_one_starts},
      {"fork", forks_without_it},
      {"spawn", gets_one_after_a_spawn},
      {"map", maps_over_its_span},
      {"raw-map", maps_over_its_span_by_a_raw_call},
      {"raw-attach", attaches_over_its_span_by_a_raw_call},
      {"scan", finds_what_its_maps_had_shown},
      {"limit", has_all_of_its_limit},
      {"outside-limit", has_all_of_a_limit_from_outside},
      {"reserve", reserves_half_of_all_addresses},
      {"discard", keeps_a_discarded_page_empty},
      {"unmap", outlives_loads_of_unmapped_memory},
      {"none", gets_none},
      {"generate",
       [] {
         return has_none_after(
             [] { return mprotect(map(kPage), kPage, PROT_READ | PROT_EXEC) == 0; });
       }},
      {"map-code",
       [] {
         return has_none_after(
             [] { return mmap(nullptr, kPage, PROT_EXEC, kAnonymous, -1, 0) != MAP_FAILED; });
       }},
      {"load-raw",
       [] {
         return has_none_after([] { return dlopen("./job_raw_library", RTLD_NOW) != nullptr; });
       }},
      {"load-plain",
       [] {
         return await_runner() != 0 && dlopen("libresolv.so.2", RTLD_NOW) != nullptr &&
                await_runner() != 0;
       }},
      {"reap", gets_none},
      {"lock", [] { return await_runner() != 0 && mlockall(MCL_CURRENT | MCL_FUTURE) == 0; }},
      {"exec", [&] { return await_runner() != 0 && execl(argv[0], "", "wait", nullptr) == 0; }},
      {"stay", [] { return await_runner() != 0 && std::cin.get() == EOF; }},
      {"setuid",
       [] { return std::cin.get() != EOF && setuid(65534) == 0 && std::cin.get() == EOF; }},
  };
  const bool is_right = acts.at(act)();
  std::cout << is_right << " signals " << signals << " children " << has_children() << '\n';
  std::cout.flush();
  _exit(0);
}

#include "abi/entering.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "abi/loadable.h"
#include "abi/range.h"
#include "abi/system_call.h"

// It starts with the agent's path in %rdi and kArrivalBytes in %r14. The agent's entry gets the
// file's descriptor in %r8, and where that is mapped in %rax. Its code has the same offset in the
// file as in memory.
extern "C" [[gnu::visibility("hidden")]] const uint64_t pagelend_boot[], pagelend_boot_end[];
asm(R"(
  .pushsection .rodata
  .balign 8
pagelend_boot:
  mov $2, %eax            # open
  syscall
  mov %rax, %r8
  xor %edi, %edi
  mov %r14, %rsi
  mov $5, %edx            # PROT_READ | PROT_EXEC
  mov $2, %r10d           # MAP_PRIVATE
  mov $9, %eax            # mmap
  syscall
  test %rax, %rax
  js 1f
  mov 24(%rax), %rcx      # e_entry
  add %rax, %rcx
  jmp *%rcx
1:mov $2, %edi
  lea 2f(%rip), %rsi
  mov $3f - 2f, %edx
  mov $1, %eax            # write
  syscall
  mov $126, %edi
  mov $231, %eax          # exit_group
  syscall
2:.ascii "pagelend: a static program could not map the agent; see ulimit -n and -v\n"
3:.balign 8
pagelend_boot_end:
  .popsection
)");

namespace pagelend::agent {
namespace {

/// The tracer shares its parent's memory, since a copy of a large process would take long. It uses
/// only this, which is never paged, and so can outlast the `exec`.
struct Room {
  /// Zero while the room is free, and else the tracer's id. The kernel clears it.
  std::atomic<uint32_t> word;
  long parent;
  long thread;
  std::array<uint64_t, kMaxAgentPathBytes / sizeof(uint64_t)> agent;
  alignas(16) std::byte stack[3 * 1024];
};
constexpr uint32_t kIsTracing = 1U << 31U;
constinit std::array<Room, 32> rooms{};

// A room is taken for about a millisecond, unless a fork has copied it just then.
Room* take_room() {
  constexpr timespec kPause{.tv_nsec = 1'000'000};
  for (int left = 10'000; left > 0; --left, sys(SYS_nanosleep, &kPause, nullptr)) {
    for (Room& room : rooms) {
      if (uint32_t is_free = 0; room.word.compare_exchange_strong(is_free, 1)) return &room;
    }
  }
  return nullptr;
}

bool poke(long program, uintptr_t to, std::span<const uint64_t> words) {
  return std::ranges::none_of(words, [&](const uint64_t& word) {
    return failed(sys(SYS_ptrace, PTRACE_POKEDATA, program, to + 8 * (&word - words.data()), word));
  });
}

// A program that is left half changed ends with its tracer.
void redirect_start(long program, const Room& room) {
  constexpr unsigned kLongMode = 0x33;
  user_regs_struct start{};
  sys(SYS_ptrace, PTRACE_GETREGS, program, 0, &start);
  user_regs_struct boot = start;
  boot.rbx = start.rsp;
  boot.r12 = start.rip;
  boot.r13 = sys(SYS_getpid);
  boot.r14 = kArrivalBytes;
  boot.rdi = boot.r15 = boot.rsp = start.rsp - sizeof room.agent;
  boot.rip = job::round_down(start.rip, job::kOsPageBytes);
  const size_t words = std::strlen(reinterpret_cast<const char*>(room.agent.data())) / 8 + 1;
  sys(SYS_ptrace, PTRACE_SETOPTIONS, program, 0, PTRACE_O_EXITKILL);
  if (start.cs != kLongMode || (poke(program, boot.rdi, std::span(room.agent).first(words)) &&
                                poke(program, boot.rip, {pagelend_boot, pagelend_boot_end}) &&
                                sys(SYS_ptrace, PTRACE_SETREGS, program, 0, &boot) == 0)) {
    sys(SYS_ptrace, PTRACE_DETACH, program, 0, 0);
  }
}

// Any signal or stop that comes before the `exec` takes its course. That needs a tracer which is
// not stopped along with the program's group.
int trace(void* place) {
  Room& room = *static_cast<Room*>(place);
  sys(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  sys(SYS_setpgid, 0, 0);
  if (sys(SYS_getppid) != room.parent ||
      failed(sys(SYS_ptrace, PTRACE_SEIZE, room.thread, 0, PTRACE_O_TRACEEXEC))) {
    return 0;
  }
  room.word |= kIsTracing;
  sys(SYS_futex, &room.word, FUTEX_WAKE, INT32_MAX);
  for (int status = 0;;) {
    const long stopped = sys(SYS_wait4, -1, &status, __WALL, nullptr);
    if (failed(stopped) || !WIFSTOPPED(status)) return 0;
    const int event = status >> 16;
    if (event == PTRACE_EVENT_EXEC) return redirect_start(stopped, room), 0;
    const bool is_group_stop = event == PTRACE_EVENT_STOP && WSTOPSIG(status) != SIGTRAP;
    sys(SYS_ptrace, is_group_stop ? PTRACE_LISTEN : PTRACE_CONT, stopped, 0,
        event == 0 ? WSTOPSIG(status) : 0);
  }
}

bool has_room_for_agent(int resource) {
  rlimit limit{};
  sys(SYS_prlimit64, 0, resource, nullptr, &limit);
  return limit.rlim_cur >= 2 * kArrivalBytes;
}

// The tracer would be the first process there, and the namespace would end with it.
bool has_new_namespace_for_children() {
  struct stat own{};
  struct stat next{};
  if (failed(sys(SYS_stat, "/proc/thread-self/ns/pid", &own))) return false;
  sys(SYS_stat, "/proc/thread-self/ns/pid_for_children", &next);
  return own.st_ino != next.st_ino;
}

}  // namespace

Entering::Entering(const char* agent) {
  constexpr uint64_t kEverySignal = ~uint64_t{0};
  uint64_t mask = 0;
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &kEverySignal, &mask, sizeof mask);
  obstacle_ = start_tracer(agent);
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &mask, nullptr, sizeof mask);
}

// It ends without a signal, and no plain `wait` sees it.
Entering::~Entering() {
  if (tracer_ <= 0) return;
  if (obstacle_ == nullptr) sys(SYS_kill, tracer_, SIGKILL);
  while (sys(SYS_wait4, tracer_, nullptr, __WALL, nullptr) == -EINTR) {
  }
}

const char* Entering::start_tracer(const char* agent) {
  constexpr const char* kNoProcess =
      "it is static or uses musl, and no process could be started to trace it; see ulimit -u";
  if (std::strlen(agent) >= kMaxAgentPathBytes || failed(sys(SYS_access, agent, R_OK)))
    return "it is static or uses musl, and the agent's file is out of its reach";
  if (!has_room_for_agent(RLIMIT_AS) || !has_room_for_agent(RLIMIT_DATA)) return kNoAddresses;
  if (has_new_namespace_for_children())
    return "it is static or uses musl, and its children get another PID namespace";
  Room* room = take_room();
  if (room == nullptr) return kNoProcess;
  room->parent = sys(SYS_getpid);
  room->thread = sys(SYS_gettid);
  std::memcpy(room->agent.data(), agent, std::strlen(agent) + 1);
  // Under Yama, this lets the process's descendants trace it.
  sys(SYS_prctl, PR_SET_PTRACER, room->parent);
  tracer_ = start_task(trace, room, std::end(room->stack),
                       CLONE_VM | CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID, &room->word);
  if (failed(tracer_)) room->word = 0;
  // It may have been stopped just as it left the group, and then misses the group's SIGCONT.
  constexpr timespec kPatience{.tv_nsec = 20'000'000};
  while (room->word == tracer_) {
    if (sys(SYS_futex, &room->word, FUTEX_WAIT, tracer_, &kPatience) == -ETIMEDOUT)
      sys(SYS_kill, tracer_, SIGCONT);
  }
  sys(SYS_prctl, PR_SET_PTRACER, 0);
  if (failed(tracer_)) return kNoProcess;
  if (room->word == (tracer_ | kIsTracing)) return nullptr;
  return "it is static or uses musl, and ptrace is forbidden or in use by a debugger";
}

}  // namespace pagelend::agent

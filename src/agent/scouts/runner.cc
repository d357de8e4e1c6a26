#include "agent/scouts/runner.h"

#include <asm/prctl.h>
#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <utility>

#include "abi/presence.h"
#include "abi/protocol.h"
#include "abi/span.h"
#include "agent/base/proc_file.h"
#include "agent/scouts/tripwire.h"

namespace pagelend::agent {
namespace {

using ahead::Span;

constexpr int kAutoDisarm = INT32_MIN;
constexpr int kHasRestorer = 0x4000000;
constexpr std::array kTraps{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP};

constexpr uintptr_t span_of(size_t seat) {
  return Runner::kAddresses.start + ((2 * seat + 1) << (Runner::kSeatBits - 1));
}

constexpr Range addresses_of(size_t seat) {
  return {span_of(seat) - verifier::kJumpTableBytes - Span::kCodeBytes,
          span_of(seat) + verifier::kSpanBytes};
}

/// A `stack_t` that can be a constant.
struct alignas(32) SignalStack {
  uintptr_t start;
  int flags;
  size_t bytes;
};

}  // namespace

extern "C" {
[[gnu::visibility("hidden")]] extern constinit const auto pagelend_signal_stacks = [] {
  std::array<SignalStack, Runner::kSeats> stacks{};
  for (size_t seat = 0; seat < stacks.size(); ++seat) {
    stacks[seat] = {span_of(seat) + Span::kSignalStack, kAutoDisarm, Span::kSignalStackBytes};
  }
  return stacks;
}();
[[noreturn, gnu::visibility("hidden")]] void pagelend_runner_trap();
[[noreturn, gnu::visibility("hidden")]] void pagelend_runner_exit();
}

// A handler never returns, so it arms its stack again. The kernel has put the stack pointer there,
// which gives the seat. The exit trusts no register. Its `iretq` serializes, since the code may
// have changed, and its jump is the verifier's own pair. If the scout has gone, the call fails.
static_assert(SYS_sigaltstack == 131 && ahead::kTrapCall == 110 && ahead::kExitCall == 39 &&
              SYS_exit_group == 231 && verifier::kJumpTableBytes == 0x80000 &&
              Runner::kSeatBits == 33 && Runner::kSeats == 256);
asm(R"(
  .pushsection .text
pagelend_runner_trap:
  mov %rsp, %rax
  shr $33, %rax
  movzbl %al, %eax
  shl $5, %eax
  lea pagelend_signal_stacks(%rip), %rdi
  add %rax, %rdi
  xor %esi, %esi
  mov $131, %eax
  syscall
  test %rax, %rax
  jnz 3f
  mov $110, %eax
  jmp 1f
pagelend_runner_exit:
  mov $39, %eax
1:syscall
  test %rax, %rax
  js 3f
  lea 4f(%rip), %rsp
  iretq
2:movzwl %ax, %eax
  jmp *%gs:-0x80000(,%rax,8)
3:mov $231, %eax
  xor %edi, %edi
  syscall
  .section .data.rel.ro, "aw"
  .balign 8
4:.quad 2b, 0x33, 0x202, 0, 0x2b
  .popsection
)");

namespace {

/// It lies in the span, which nothing else uses until the runner has started.
struct Start {
  Runner* runner;
  size_t seat;
  int socket;
  int lifeline;
};

void need(long result) {
  if (failed(result)) sys(SYS_exit_group, 0);
}

/// The task ends when `run` returns.
long start_task(unsigned flags, void (*run)(const Start&), const Start& start, size_t stack,
                std::atomic<uint32_t>* id) {
  flags |= CLONE_VM | CLONE_UNTRACED;
  if (id != nullptr) flags |= CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID;
  const uintptr_t top = span_of(start.seat) + Span::kStartStacks + (stack + 1) * kOsPageBytes;
  long result = SYS_clone;
  register auto* r10 asm("r10") = id;
  register auto* r9 asm("r9") = &start;
  asm volatile(
      "syscall; test %%eax, %%eax; jnz 1f; mov %%r9, %%rdi; call *%%rbx;"
      "mov %[exit], %%eax; xor %%edi, %%edi; syscall; 1:"
      : "+a"(result)
      : "D"(uint64_t{flags}), "S"(top), "d"(id), "r"(r10), "r"(r9), "b"(run), [exit] "i"(SYS_exit)
      : "rcx", "r11", "memory", "cc");
  return result;
}

template <size_t N>
long add_filter(std::array<sock_filter, N> code, unsigned flags) {
  const sock_fprog program{N, code.data()};
  return sys(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags | SECCOMP_FILTER_FLAG_SPEC_ALLOW,
             &program);
}

constexpr sock_filter load(size_t offset) {
  return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(offset));
}
constexpr sock_filter skip_if(uint64_t value, uint8_t if_so, uint8_t if_not) {
  return BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(value), if_so, if_not);
}
constexpr sock_filter answer(uint32_t verdict) { return BPF_STMT(BPF_RET | BPF_K, verdict); }

// Without a stack of its own, a signal would be written wherever the stack pointer is.
void run(const Start& start) {
  const auto stack = reinterpret_cast<uintptr_t>(&pagelend_signal_stacks[start.seat]);
  need(sys(SYS_sigaltstack, stack, 0));
  need(sys(SYS_arch_prctl, ARCH_SET_GS, span_of(start.seat)));
  uint64_t traps = 0;
  for (const int number : kTraps) traps |= uint64_t{1} << static_cast<unsigned>(number - 1);
  need(sys(SYS_rt_sigprocmask, SIG_UNBLOCK, &traps, 0, sizeof traps));
  constexpr size_t kArguments = offsetof(seccomp_data, args);
  need(
      add_filter(std::array{load(offsetof(seccomp_data, arch)), skip_if(AUDIT_ARCH_X86_64, 0, 14),
                            load(offsetof(seccomp_data, nr)), skip_if(ahead::kExitCall, 11, 0),
                            skip_if(ahead::kTrapCall, 10, 0), skip_if(SYS_exit_group, 9, 0),
                            skip_if(SYS_sigaltstack, 0, 9), load(kArguments), skip_if(stack, 0, 7),
                            load(kArguments + 4), skip_if(stack >> 32U, 0, 5), load(kArguments + 8),
                            skip_if(0, 0, 3), load(kArguments + 12), skip_if(0, 0, 1),
                            answer(SECCOMP_RET_ALLOW), answer(SECCOMP_RET_KILL_PROCESS)},
                 0));
  pagelend_runner_exit();
}

void signal_on_news(int fd, int signal) {
  need(sys(SYS_fcntl, fd, F_SETSIG, signal));
  need(sys(SYS_fcntl, fd, F_SETOWN, sys(SYS_getpid)));
  need(sys(SYS_fcntl, fd, F_SETFL, O_ASYNC));
}

// A core limit of 1 also keeps the kernel from piping one.
void leave_program(const Start& start) {
  const auto [low, high] = std::minmax(start.socket, start.lifeline);
  need(sys(SYS_close_range, high + 1, ~0U, 0));
  if (low + 1 < high) need(sys(SYS_close_range, low + 1, high - 1, 0));
  if (low > 0) need(sys(SYS_close_range, 0, low - 1, 0));
  signal_on_news(start.lifeline, SIGKILL);
  pollfd cut{.fd = start.lifeline};
  need(sys(SYS_poll, &cut, 1, 0) == 0 ? 0 : -EPIPE);
  need(sys(SYS_setpgid, 0, 0));
  sys(SYS_chdir, "/");
  sys(SYS_prctl, PR_SET_NAME, ahead::kRunnerName);
  constexpr rlimit kNoCore{1, 1};
  sys(SYS_prlimit64, 0, RLIMIT_CORE, &kNoCore, 0);
  const struct {
    void (*handler)() = pagelend_runner_trap;
    uint64_t flags = SA_ONSTACK | SA_NODEFER | kHasRestorer;
    uint64_t restorer = 0;
    uint64_t mask = 0;
  } action;
  for (const int number : kTraps)
    need(sys(SYS_rt_sigaction, number, &action, 0, sizeof action.mask));
}

void run_first_thread(const Start& start) {
  leave_program(start);
  signal_on_news(start.socket, SIGBUS);
  need(sys(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1));
  const long listener =
      add_filter(std::array{load(offsetof(seccomp_data, nr)), skip_if(ahead::kExitCall, 1, 0),
                            skip_if(ahead::kTrapCall, 0, 1), answer(SECCOMP_RET_USER_NOTIF),
                            answer(SECCOMP_RET_ALLOW)},
                 SECCOMP_FILTER_FLAG_NEW_LISTENER);
  need(listener);
  ahead::RunnerHello hello{span_of(start.seat), reinterpret_cast<uintptr_t>(pagelend_runner_exit)};
  need(hello.thread = start_task(CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD, run, start,
                                 2, &start.runner->thread));
  job::Datagram datagram(hello, nullptr, 0);
  need(sys(SYS_sendmsg, start.socket, datagram.to_send(static_cast<int>(listener)), MSG_NOSIGNAL));
  sys(SYS_close, listener);
}

void run_parent(const Start& start) {
  start.runner->process = start_task(0, run_first_thread, start, 1, &start.runner->first_thread);
}

int receive_file(int socket) {
  ahead::RunnerHello unused;
  job::Datagram datagram(unused, nullptr, 0);
  const long size =
      sys(SYS_recvmsg, socket, datagram.to_receive(), MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  return size > 0 ? datagram.received_fd() : -1;
}

/// Maps a seat's addresses from the lowest on, and replaces nothing. Even what lies between the
/// parts is mapped from the runner's file, so that `is_runners` can tell it from the program's.
struct SpanMapper {
  bool map(uintptr_t start, size_t bytes, int protection, int from, size_t offset,
           int type = MAP_SHARED) {
    return reserve_until(start) && extend(bytes, protection, type, from, offset);
  }
  bool reserve_until(uintptr_t end) {
    return mapped.end == end || extend(end - mapped.end, PROT_NONE, MAP_PRIVATE, file, 0);
  }
  bool extend(size_t bytes, int protection, int type, int from, size_t offset) {
    const int flags = type | MAP_FIXED_NOREPLACE | MAP_NORESERVE;
    if (failed(sys(SYS_mmap, mapped.end, bytes, protection, flags, from, offset))) return false;
    mapped.end += round_up(bytes, kOsPageBytes);
    return true;
  }

  Range mapped;
  int file;
};

/// Whether all of the range is mapped from runners' files.
bool is_runners(Range range) {
  for_each_line("/proc/thread-self/maps", [&](std::string_view line) {
    const Range found = OwnMapping(line).range;
    if (found.end <= range.start) return true;
    if (found.start != range.start || line.find(ahead::kFileName) == line.npos) return false;
    range.start = found.end;
    return range.start < range.end;
  });
  return range.start == range.end;
}

bool keep_to_this_process(Range range) {
  advise(range, MADV_NOHUGEPAGE);
  return !failed(advise(range, MADV_DONTFORK)) && !failed(advise(range, MADV_DONTDUMP)) &&
         !failed(advise(range, job::kNeverPagedAdvice));
}

// A shared mapping of a file that is sealed against writing would take no tripwire.
Range map_files(size_t seat, int socket) {
  const int file = receive_file(socket);
  const int presence = receive_file(socket);
  const Range all = addresses_of(seat);
  const uintptr_t span = span_of(seat);
  SpanMapper mapper{{all.start, all.start}, file};
  bool is_mapped = mapper.map(all.start, Span::kCodeBytes, PROT_READ | PROT_EXEC, file, 0);
  for (uintptr_t at = span - verifier::kJumpTableBytes; at < span; at += Span::kTableBytes) {
    is_mapped = is_mapped && mapper.map(at, Span::kTableBytes, PROT_READ, file, Span::kCodeBytes);
  }
  for (const Range part :
       {Range{Span::kSignalStack, Span::kEndOfCopies}, Range{Span::kStacks, Span::kEndOfStacks}}) {
    is_mapped = is_mapped && mapper.map(span + part.start, part.bytes(), PROT_READ | PROT_WRITE,
                                        file, Span::kStartInFile + part.start);
  }
  if (is_mapped && mapper.map(span + Span::kPresence, sizeof(ahead::PresenceMap), PROT_READ,
                              presence, 0, MAP_PRIVATE))
    mapper.reserve_until(all.end);
  sys(SYS_close, file);
  sys(SYS_close, presence);
  return mapper.mapped;
}

// The check shows what the program has done before the tripwire was laid. If any of the addresses
// have become its own, all stay as they are.
bool take_addresses(size_t seat, int socket) {
  const Range mapped = map_files(seat, socket);
  const bool is_wired = mapped == addresses_of(seat) && lay_tripwire(mapped);
  const bool is_ours = !mapped.empty() && is_runners(mapped);
  if (is_wired && is_ours && keep_to_this_process(mapped)) return true;
  if (is_wired) lift_tripwire(mapped);
  if (is_ours) sys(SYS_munmap, mapped.start, mapped.bytes());
  return false;
}

}  // namespace

void Runner::start(size_t seat, int socket) {
  if (!take_addresses(seat, socket)) return;
  process = 0;
  is_taken = true;
  std::array<int, 2> ends{};
  if (failed(sys(SYS_pipe2, ends.data(), O_CLOEXEC))) return;
  lifeline = ends[1] + 1;
  auto& start = *reinterpret_cast<Start*>(span_of(seat) + Span::kStartStacks);
  start = {this, seat, socket, ends[0]};
  const long parent = start_task(CLONE_FILES | CLONE_VFORK, run_parent, start, 0, nullptr);
  if (!failed(parent)) sys(SYS_wait4, parent, 0, __WCLONE, 0);
  sys(SYS_close, ends[0]);
}

void Runner::end(size_t seat) {
  if (lifeline == 0) return;
  sys(SYS_close, std::exchange(lifeline, 0) - 1);
  const Range all = addresses_of(seat);
  sys(SYS_mprotect, all.start, all.bytes(), PROT_NONE);
  advise(all, MADV_DONTNEED);
}

// Once both words are clear, the id may be another's.
void Runner::kill_and_wait() const {
  constexpr int kLongestMilliseconds = 10'000;
  if (!is_taken || process <= 0) return;
  pollfd ended{.fd = static_cast<int>(sys(SYS_pidfd_open, process.load(), 0)), .events = POLLIN};
  if (ended.fd < 0) return;
  const bool is_leaving = first_thread == 0 && thread == 0;
  if (is_leaving || sys(SYS_pidfd_send_signal, ended.fd, SIGKILL, 0, 0) == 0)
    sys(SYS_poll, &ended, 1, kLongestMilliseconds);
  sys(SYS_close, ended.fd);
}

// The first thread sets the other's word before its own is cleared.
bool Runner::clear_away(size_t seat) {
  if (!is_taken || first_thread != 0 || thread != 0) return !is_taken;
  if (lifeline != 0) sys(SYS_close, std::exchange(lifeline, 0) - 1);
  lift_tripwire(addresses_of(seat));
  sys(SYS_munmap, addresses_of(seat).start, addresses_of(seat).bytes());
  is_taken = false;
  return true;
}

}  // namespace pagelend::agent

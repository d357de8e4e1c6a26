#include "agent/entering/site_calls.h"

#include <linux/sched.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <csignal>
#include <cstring>
#include <utility>

#include "agent/attaching/last_thread.h"
#include "agent/attaching/namespaces.h"
#include "agent/entering/cancelling.h"
#include "agent/entering/sites.h"
#include "agent/hooks/arena.h"
#include "agent/hooks/futexes.h"
#include "agent/hooks/hooks.h"
#include "agent/hooks/own_stacks.h"
#include "agent/hooks/program_break.h"

namespace pagelend::agent {
namespace {

/// What `pagelend_site_call` has pushed on the program's stack.
struct Frame {
  uint64_t signal_mask;
  /// It is set if the site is to go on behind its `syscall`.
  long is_done;
  long rbp, rbx;
  /// The call's number, and then its result.
  long rax;
  long arguments[6];
  long flags;
  uintptr_t stub;
};
constexpr size_t kRedZoneBytes = 128;
/// They cover the head of glibc's list of robust mutexes.
constexpr size_t kBytesFromThreadId = 64;

// Go's stacks have no room for a hook, and a thread that ends may have unmapped its own. So hooks
// borrow one of these, with every signal blocked: a handler may scan the stack that it runs on, or
// never return. Only SIGSYS stays open, since a filter's trap would otherwise kill the program.
// The first page has a word for each stack that is taken, and a fork wipes it.
constexpr size_t kStacks = 32;
constexpr size_t kStackBytes = 65536;
constexpr size_t kPoolBytes = kOsPageBytes + kStacks * kStackBytes;

// clang-format off
constexpr uint16_t kHooked[] = {
    SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_pkey_mprotect, SYS_brk, SYS_madvise,
    SYS_mlock, SYS_mlock2, SYS_mlockall, SYS_munlockall, SYS_shmat, kSysMseal,
    SYS_fork, SYS_clone, SYS_clone3, SYS_execve, SYS_execveat, SYS_exit,
    SYS_futex, SYS_set_tid_address, SYS_set_robust_list, SYS_rt_sigaction,
    SYS_io_uring_setup, SYS_io_uring_register, SYS_pidfd_getfd, SYS_close_range,
    SYS_unshare, SYS_setns, SYS_chroot, SYS_pivot_root, SYS_landlock_restrict_self,
    SYS_prctl, SYS_seccomp, SYS_getrlimit, SYS_setrlimit, SYS_prlimit64,
    SYS_setuid, SYS_setreuid, SYS_setresuid, SYS_setgid, SYS_setregid, SYS_setresgid,
    SYS_setgroups, SYS_capset};
// clang-format on

/// A stub looks up the lower half of any number, so that it need not change the flags.
constinit std::array<uint8_t, 65536> ways_of_calls{};
/// The C library has not yet said where its first thread's id is.
constinit bool awaits_thread_id = false;
constinit uintptr_t first_thread_id = 0;
constinit bool steers_heap = false;
constinit bool has_loader = false;
constinit Range stubs{};

// Go reserves its heap at the first of its hints that it gets, and some of those are in the arena.
bool is_hint_to_refuse(uintptr_t address, long protection, long flags) {
  return steers_heap && address != 0 && address < job::kArena.start && protection == PROT_NONE &&
         flags == (MAP_PRIVATE | MAP_ANONYMOUS);
}

// musl's loader maps the first of LD_PRELOAD before any other file, and goes on if that fails.
bool is_second_agent(long flags, long fd) {
  struct stat agent{};
  struct stat file{};
  return (flags & MAP_ANONYMOUS) == 0 && std::exchange(has_loader, false) &&
         sys(SYS_stat, agent_path(), &agent) == 0 && sys(SYS_fstat, fd, &file) == 0 &&
         agent.st_dev == file.st_dev && agent.st_ino == file.st_ino;
}

/// Where mappings with MAP_STACK end, or 0. Their tops are never paged, so a thread's id there
/// needs no pin, which would have a process paged although it fits.
constinit std::array<std::atomic<uintptr_t>, 512> stack_ends{};

Range top_below(uintptr_t end) { return {end - job::kStackTopBytes, end}; }

bool is_in_top_of_stack(uintptr_t address) {
  return std::ranges::any_of(
      stack_ends, [=](uintptr_t end) { return end != 0 && top_below(end).contains(address); });
}

// Call it before the program learns the result.
void follow_stacks(long number, const long* given, long result) {
  if (failed(result) || (number != SYS_mmap && number != SYS_mremap && number != SYS_munmap))
    return;
  const Range changed =
      pages_at(number == SYS_munmap ? given[0] : result, given[number == SYS_mremap ? 2 : 1]);
  bool is_new = number == SYS_mmap && given[3] == (MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK) &&
                changed.bytes() >= job::kStackTopBytes;
  for (std::atomic<uintptr_t>& place : stack_ends) {
    uintptr_t end = place;
    if (end != 0 && top_below(end).overlaps(changed) && place.compare_exchange_strong(end, 0))
      end = 0;
    if (is_new && end == 0) is_new = !place.compare_exchange_strong(end, changed.end);
  }
}

/// Of the calling thread, or 0.
uintptr_t thread_id_address() {
  uintptr_t address = 0;
  sys(SYS_prctl, PR_GET_TID_ADDRESS, &address);
  return address;
}

// The first thread's record lies at the start of the break, which is not paged, or in static data.
// That is paged only if it is so large that the program has been attached for it.
void keep_record_of_thread(uintptr_t address) {
  if (std::exchange(awaits_thread_id, false)) first_thread_id = address;
  if (address != first_thread_id) return keep_thread_id(address);
  keep_first_thread(address);
  if (process->control != nullptr)
    Session().call(job::Call::Kind::pin, pages_at(round_down(address, kOsPageBytes), 1));
}

// A child that shares the memory must start at the site. Any other starts here, and gets its stack
// afterwards.
Frame* on_any_clone(Frame* frame, clone_args request) {
  // In a fork, the word that the kernel is to clear is the forking thread's own, and kept already.
  const uint64_t flags = request.flags & ~uint64_t{CLONE_CHILD_CLEARTID};
  if ((flags & CLONE_VM) != 0) {
    if ((flags & CLONE_VFORK) != 0) return before_new_namespaces(static_cast<long>(flags)), frame;
    before_clone(flags, 0);
    // glibc has a thread's id at the top of its stack, and musl has one word for all.
    if (flags != request.flags && request.child_tid != 0 && request.child_tid != first_thread_id &&
        !is_in_top_of_stack(request.child_tid))
      on_thread_stack(sys(SYS_gettid), request.child_tid + kBytesFromThreadId);
    return frame;
  }
  const uintptr_t top = std::exchange(request.stack, 0) + std::exchange(request.stack_size, 0);
  const long* given = frame->arguments;
  before_clone(flags, 0);
  frame->rax = after_fork(frame->rax == SYS_clone3
                              ? sys(SYS_clone3, &request, given[1])
                              : sys(SYS_clone, request.flags, 0, given[2], given[3], given[4]));
  frame->is_done = 1;
  if (frame->rax != 0 || top == 0) return frame;
  return static_cast<Frame*>(
      std::memmove(reinterpret_cast<Frame*>(top - kRedZoneBytes) - 1, frame, sizeof *frame));
}

Frame* on_clone3_at_site(Frame* frame) {
  const auto* given = reinterpret_cast<const uint64_t*>(frame->arguments[0]);
  const auto bytes = static_cast<size_t>(frame->arguments[1]);
  const size_t words = bytes / sizeof *given;
  clone_args request{};
  if (bytes < CLONE_ARGS_SIZE_VER0 || bytes > sizeof request || !is_readable(given) ||
      !is_readable(given + words - 1)) {
    return frame;
  }
  std::memcpy(&request, given, bytes);
  return on_any_clone(frame, request);
}

/// Does what must precede the call. False if the site is then to make it.
bool prepare(const Frame& frame) {
  const long a = frame.arguments[0];
  const auto own = reinterpret_cast<uintptr_t>(&frame);
  switch (frame.rax) {
    // A thread may do that to the stack that it is on.
    case SYS_munmap:
    case SYS_madvise:
      return !pages_at(a, frame.arguments[1]).overlaps({own, own + sizeof frame});
    case SYS_brk:
      return !awaits_thread_id;
    case SYS_set_tid_address:
      keep_record_of_thread(a);
      return false;
    // glibc has the list beside the thread's id.
    case SYS_set_robust_list:
      if (a - thread_id_address() >= kBytesFromThreadId) keep_thread_id(a);
      return false;
    case SYS_setrlimit:
    case SYS_prlimit64:
      if (frame.rax == SYS_setrlimit || frame.arguments[2] != 0) attach_now();
      return true;
    case SYS_prctl:
      if (a != PR_SET_SECCOMP) return true;
      [[fallthrough]];
    // The filter may forbid what a hook does next.
    case SYS_seccomp:
      before_own_filter();
      ways_of_calls[SYS_exit] = 0;
      return false;
    default:
      return true;
  }
}

long call_hook(const Frame& frame, uint32_t* is_taken) {
  const long* given = frame.arguments;
  const auto call = [&] {
    return on_syscall(frame.rax, given[0], given[1], given[2], given[3], given[4], given[5]);
  };
  if (frame.rax == SYS_rt_sigaction) return on_cancel_action(given[1], given[2], given[3]);
  if (frame.rax == SYS_brk) return on_brk_in_steps(given[0]);
  if (frame.rax == SYS_mmap && is_second_agent(given[3], given[4])) return -EEXIST;
  if (frame.rax == SYS_mmap && is_hint_to_refuse(given[0], given[2], given[3])) return -ENOMEM;
  if (frame.rax != SYS_execve && frame.rax != SYS_execveat) return call();
  // The next program inherits the mask.
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &frame.signal_mask, nullptr, sizeof frame.signal_mask);
  // A child of vfork does not come back, so the kernel frees the stack when that has left.
  const bool frees = borrows_memory() && thread_id_address() == 0;
  if (frees) sys(SYS_set_tid_address, is_taken);
  const long error = call();
  if (frees) sys(SYS_set_tid_address, nullptr);
  block_signals(kEverySignal);
  return error;
}

}  // namespace

extern "C" {
[[gnu::used]] constinit uintptr_t pagelend_site_stacks = 0;
[[gnu::visibility("hidden")]] void pagelend_site_call();
[[gnu::visibility("hidden")]] void pagelend_site_exit();
[[gnu::visibility("hidden")]] void pagelend_site_return();
// The linker's names for the ends of the agent's code.
[[gnu::visibility("hidden")]] extern const char agent_start[] asm("__ehdr_start");
[[gnu::visibility("hidden")]] extern const char agent_end[] asm("__etext");

/// Gives the frame from which the thread goes on.
[[gnu::used]] void* pagelend_on_site_call(void* pushed, uint32_t* is_taken) {
  auto* frame = static_cast<Frame*>(pushed);
  const auto* given = reinterpret_cast<const uint64_t*>(frame->arguments);
  if (frame->rax == SYS_clone3) return on_clone3_at_site(frame);
  if (frame->rax == SYS_clone)
    return on_any_clone(frame, {.flags = given[0], .child_tid = given[3], .stack = given[1]});
  if (!prepare(*frame)) return frame;
  const long result = call_hook(*frame, is_taken);
  follow_stacks(frame->rax, frame->arguments, result);
  frame->rax = result;
  frame->is_done = 1;
  return frame;
}

[[gnu::used]] void pagelend_on_site_exit(int status) {
  abandon_robust_mutexes();
  before_thread_exit(status);
}
}

// A futex's call may last long, so it keeps the program's stack and signals. The kernel writes to
// the word only in those of futexes.cc, whose bits are set in the mask. Go makes none of them.
// Only one signal's action has a hook.
static_assert(SYS_rt_sigprocmask == 14 && SYS_nanosleep == 35 && SYS_exit == 60 &&
              SYS_futex == 202 && kStacks == 32 && kStackBytes == 1U << 16U &&
              sizeof(Frame) == 104 && SIG_BLOCK == 0 && SIG_SETMASK == 2 && SIGSYS == 31 &&
              SYS_rt_sigaction == 13 && kCancelSignal == 32);
asm(R"(
  .macro set_signal_mask how, from, to
  mov $\how, %edi
  lea \from, %rsi
  lea \to, %rdx
  mov $8, %r10d
  mov $14, %eax
  syscall
  .endm

  # It leaves the address of the stack's word in %rbx.
  .macro take_stack
7:mov pagelend_site_stacks(%rip), %rdx
  xor %ecx, %ecx
8:lea (%rdx, %rcx, 4), %rbx
  inc %ecx
  lock btsl $0, (%rbx)
  jnc 9f
  cmp $32, %ecx
  jb 8b
  lea .Lpause(%rip), %rdi
  xor %esi, %esi
  mov $35, %eax
  syscall
  jmp 7b
9:shl $16, %ecx
  lea 4096(%rdx, %rcx), %rsp
  .endm

  .pushsection .text
pagelend_site_call:
  pushf
  .irp register, r9, r8, r10, rdx, rsi, rdi, rax, rbx, rbp
  push %\register
  .endr
  push $0
  push $0
  mov %rsp, %rbp
  xor %ebx, %ebx
  cmp $13, %eax
  jne 4f
  cmp $32, %edi
  jne pagelend_site_return
4:cmp $202, %eax
  jne 1f
  mov $0x39e0, %ecx
  bt %esi, %ecx
  jnc pagelend_site_return
  and $-16, %rsp
  jmp 2f
1:set_signal_mask 0, .Lall_but_sigsys(%rip), (%rbp)
  take_stack
2:sub $512, %rsp
  fxsave64 (%rsp)
  cld
  mov %rbp, %rdi
  mov %rbx, %rsi
  call pagelend_on_site_call
  fxrstor64 (%rsp)
  mov %rax, %rsp
  test %rbx, %rbx
  jz pagelend_site_return
  movl $0, (%rbx)
  set_signal_mask 2, (%rsp), 0
pagelend_site_return:
  .irp register, rcx, rcx, rbp, rbx, rax, rdi, rsi, rdx, r10, r8, r9
  pop %\register
  .endr
  popf
  ret

pagelend_site_exit:
  mov %edi, %ebp
  set_signal_mask 2, .Levery_signal(%rip), 0
  take_stack
  mov %ebp, %edi
  call pagelend_on_site_exit
  movl $0, (%rbx)
  mov %ebp, %edi
  mov $60, %eax
  syscall

  .section .rodata
  .balign 8
.Levery_signal: .quad -1
.Lall_but_sigsys: .quad ~(1 << 30)
.Lpause: .quad 0, 100000
  .popsection
)");

bool is_hooked(uint32_t number) { return std::ranges::count(kHooked, number) > 0; }

std::array<const void*, 3> site_targets() {
  return {ways_of_calls.data(), reinterpret_cast<void*>(pagelend_site_call),
          reinterpret_cast<void*>(pagelend_site_exit)};
}

// A signal that has come during a hook is delivered just there, so waiting would not help.
bool bring_to_program(gregset_t& registers) {
  const auto address_of = [](auto* place) { return reinterpret_cast<uintptr_t>(place); };
  const auto place = static_cast<uintptr_t>(registers[REG_RIP]);
  if (place != address_of(pagelend_site_return))
    return !stubs.contains(place) &&
           !Range{address_of(agent_start), address_of(agent_end)}.contains(place);
  const Frame& frame = *reinterpret_cast<const Frame*>(registers[REG_RSP]);
  const long* argument = frame.arguments;
  for (const int name : {REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9})
    registers[name] = *argument++;
  registers[REG_RAX] = frame.rax;
  registers[REG_RBX] = frame.rbx;
  registers[REG_RBP] = frame.rbp;
  registers[REG_EFL] = frame.flags;
  registers[REG_RSP] += sizeof frame + kRedZoneBytes;
  registers[REG_RIP] = static_cast<greg_t>(system_call_of_stub(frame.stub)) + 2 * frame.is_done;
  return true;
}

bool reserve_site_stacks() {
  const long pool =
      sys(SYS_mmap, 0, kPoolBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (failed(pool)) return false;
  advise(pages_at(pool, kPoolBytes), job::kNeverPagedAdvice);
  advise(pages_at(pool, kPoolBytes), MADV_NOHUGEPAGE);
  advise(pages_at(pool, kOsPageBytes), MADV_WIPEONFORK);
  pagelend_site_stacks = pool;
  return true;
}

size_t site_stack_bytes() { return pagelend_site_stacks != 0 ? kPoolBytes : 0; }

void open_sites(const Sites& sites) {
  awaits_thread_id = sites.sets_thread_id;
  stubs = sites.stubs;
  has_loader = getauxval(AT_BASE) != 0;
  // Go's race detector needs its usual addresses, and has a C library.
  steers_heap = sites.is_go && !sites.sets_thread_id && uses_arena();
  for (const uint16_t number : kHooked) ways_of_calls[number] = number == SYS_exit ? 1 : 2;
}

}  // namespace pagelend::agent

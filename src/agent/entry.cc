// Where the program enters the agent: at start-up, through libc's functions, and around fork.

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <utility>

#include "abi/loadable.h"
#include "abi/self_sizing.h"
#include "agent/attaching/apptainer.h"
#include "agent/attaching/environment.h"
#include "agent/attaching/identity.h"
#include "agent/attaching/last_thread.h"
#include "agent/attaching/link.h"
#include "agent/attaching/namespaces.h"
#include "agent/attaching/passage.h"
#include "agent/attaching/tools.h"
#include "agent/attaching/tracing.h"
#include "agent/base/libraries.h"
#include "agent/files/files.h"
#include "agent/files/index_reads.h"
#include "agent/files/named_indexes.h"
#include "agent/files/opens.h"
#include "agent/files/raw_reads.h"
#include "agent/files/read_counts.h"
#include "agent/files/reads.h"
#include "agent/filter/filter_code.h"
#include "agent/filter/raw_calls.h"
#include "agent/filter/rings.h"
#include "agent/hooks/futexes.h"
#include "agent/hooks/hooks.h"
#include "agent/hooks/libc.h"
#include "agent/hooks/locked_memory.h"
#include "agent/hooks/marks.h"
#include "agent/hooks/memory_file.h"
#include "agent/hooks/program_break.h"
#include "agent/lines/line_hooks.h"
#include "agent/lines/lines.h"
#include "agent/thread.h"

// NOLINTBEGIN(*-reserved-identifier)
// What pthread_atfork calls. It is weak, so that the agent loads beside musl.
extern "C" __attribute__((weak, visibility("default"))) int __register_atfork(void (*)(),
                                                                              void (*)(),
                                                                              void (*)(), void*);
// NOLINTEND(*-reserved-identifier)

namespace pagelend::agent {
namespace {

long as_libc(long result) {
  if (!failed(result)) return result;
  errno = static_cast<int>(-result);
  return -1;
}

/// `Hook` with libc's way of failing.
template <auto Hook>
struct AsLibc;
template <class... Args, long (*Hook)(Args...)>
struct AsLibc<Hook> {
  static long call(Args... args) { return as_libc(Hook(args...)); }
};

template <auto Hook>
Redirect redirect(const char* name) {
  return {name, reinterpret_cast<void*>(&AsLibc<Hook>::call)};
}

// It takes the place of libc's function, so it returns to that one's caller.
long mmap_of_libc(uintptr_t address, size_t bytes, int protection, int flags, int fd,
                  off_t offset) {
  const bool may_be_threads = (flags & MAP_STACK) != 0 &&
                              (makes_raw_calls || may_start_threads(__builtin_return_address(0)));
  return as_libc(on_mmap(address, bytes, protection, flags, fd, offset, may_be_threads));
}

long mmap_by_number(uintptr_t address, size_t bytes, int protection, int flags, int fd,
                    off_t offset) {
  return on_mmap(address, bytes, protection, flags, fd, offset, (flags & MAP_STACK) != 0);
}

// The C library reads files of /proc and /sys by it.
long on_own_read(int fd, void* data, size_t bytes) { return sys(SYS_read, fd, data, bytes); }

long on_mlock(uintptr_t address, size_t bytes) { return on_mlock2(address, bytes, 0); }

// Nothing can be replaced once it is sealed.
long on_mseal(uintptr_t address, size_t bytes, unsigned long flags) {
  const Session session;
  unpage_files(session, pages_at(address, bytes));
  // Eviction makes read-only memory writable for a moment, and a seal would keep it so.
  const long result = between_evictions([=] { return sys(kSysMseal, address, bytes, flags); });
  if (!failed(result)) note_seal(pages_at(address, bytes));
  return result;
}

long on_execve(const char* path, char* const* arguments, char* const* environment) {
  return on_execveat(AT_FDCWD, path, arguments, environment, 0);
}

long on_fexecve(int file, char* const* arguments, char* const* environment) {
  return on_execveat(file, "", arguments, environment, AT_EMPTY_PATH);
}

template <class... Args, size_t... kIndex>
long pass(long (*hook)(Args...), const long* values, std::index_sequence<kIndex...> /*all*/) {
  return hook((Args)values[kIndex]...);
}

/// Gives what the kernel would, or nothing if the descriptor is no index's.
std::optional<long> read_by_number(long number, int fd, long data, long count, long offset,
                                   long flags) {
  const iovec whole{reinterpret_cast<void*>(data), static_cast<size_t>(count)};
  const std::span<const iovec> parts =
      number == SYS_read || number == SYS_pread64
          ? std::span(&whole, 1)
          : std::span(reinterpret_cast<const iovec*>(data), static_cast<unsigned>(count));
  const bool is_at_position =
      number == SYS_read || number == SYS_readv || (number == SYS_preadv2 && offset == -1);
  const auto got = read_index(
      fd, parts, is_at_position ? std::nullopt : std::optional(offset),
      {.flags = number == SYS_preadv2 ? static_cast<int>(flags) : 0, .may_cancel = false});
  return got == -1 ? -errno : got;
}

void note_self_sizing(char** arguments, char** environment) {
  const auto until_null = [](char** words) {
    return std::span(words, std::ranges::find(words, std::unreachable_sentinel, nullptr));
  };
  const std::string_view advice = sizing_advice(until_null(arguments), until_null(environment));
  if (!advice.empty()) note(advice);
}

// It runs before every other library's start-up code, libc's included, so `environ` is not set yet.
// musl runs it later, and without arguments.
__attribute__((constructor)) void start(int count, char** arguments, char** environment) {
  if (has_gnu_libc()) return start_agent(count, arguments, environment);
  adopt_passage();
  if (!membership.read(environ)) return;
  read_named_indexes(environ);
  start_again_with_musl(environ);
}

long remap_unpaged(uintptr_t address, size_t bytes, size_t new_bytes, int flags, uintptr_t target) {
  if ((flags & (MREMAP_FIXED | MREMAP_DONTUNMAP)) == 0) target = 0;
  return pass_filter(SYS_mremap, address, bytes, new_bytes, flags, target);
}

long advise_unpaged(uintptr_t address, size_t bytes, int advice) {
  return pass_filter(SYS_madvise, address, bytes, advice);
}

void enter_job(int count, char** arguments, char** environment, const char* (*put_hooks)()) {
  adopt_passage();
  const char* program = count > 0 ? arguments[0] : "a program";
  look_at_tracer();
  if (sees_tracers_thread()) {
    warn_unpaged(program, "nothing is paged under PRoot, except by pagelend run --swap");
    return leave_job(environment);
  }
  if (is_emulated()) return;
  int device = -1;
  if (!confirm_job(environment, device)) return;
  const bool is_pageable = can_page(device);
  sys(SYS_close, device);
  step_aside_for_apptainer(arguments, environment);
  note_self_sizing(arguments, environment);
  if (const char* obstacle = put_hooks()) return warn_unpaged(program, obstacle);
  look_at_preload(environment);
  // Attaching says what is wrong, and the program must not have done anything by then.
  if (!is_pageable) attach_now();
}

}  // namespace

long on_syscall(long number, long a, long b, long c, long d, long e, long f) {
  const long values[] = {a, b, c, d, e, f};
  const auto to = [&]<class... Args>(long (*hook)(Args...)) {
    return pass(hook, values, std::index_sequence_for<Args...>());
  };
  // clang-format off
  switch (number) {
    case SYS_mmap: return to(mmap_by_number);
    case SYS_munmap: return to(on_munmap);
    case SYS_mremap: return to(on_mremap);
    case SYS_mprotect: return to(on_mprotect);
    case SYS_pkey_mprotect: return to(on_pkey_mprotect);
    case SYS_brk: return to(on_brk);
    case SYS_madvise: return to(on_madvise);
    case SYS_prctl: return to(on_prctl);
    case kSysMseal: return to(on_mseal);
    case SYS_mlock: return to(on_mlock);
    case SYS_mlock2: return to(on_mlock2);
    case SYS_mlockall: return to(on_mlockall);
    case SYS_munlockall: return on_munlockall();
    case SYS_io_uring_setup: return to(on_io_uring_setup);
    case SYS_io_uring_register: return to(on_io_uring_register);
    case SYS_io_setup: expect_raw_reads(); break;
    case SYS_read: case SYS_pread64: case SYS_readv: case SYS_preadv: case SYS_preadv2:
      if (const auto got = read_by_number(number, static_cast<int>(a), b, c, d, f)) return *got;
      break;
    case SYS_sendfile: case SYS_splice: case SYS_copy_file_range:
      if (is_index(static_cast<int>(number == SYS_sendfile ? b : a))) expect_raw_reads();
      break;
    case SYS_pidfd_getfd: return to(on_pidfd_getfd);
    case SYS_futex: return to(on_futex);
    case SYS_set_tid_address: return to(on_set_tid_address);
    case SYS_set_robust_list: return to(on_set_robust_list);
    case SYS_exit: return to(on_thread_exit);
    case SYS_exit_group: on_process_exit(static_cast<int>(a));
    case SYS_execve: return to(on_execve);
    case SYS_execveat: return to(on_execveat);
    case SYS_open: return after_open(system_call(number, a, b, c), reinterpret_cast<char*>(a));
    case SYS_openat: case SYS_openat2:
      return after_open(system_call(number, a, b, c, d), reinterpret_cast<char*>(b));
    case SYS_close: forget_plain_files(a, a); return to(on_close);
    case SYS_close_range: forget_plain_files(a, b); return to(on_close_range);
    case SYS_dup2: case SYS_dup3: forget_plain_files(b, b); break;
    case SYS_unshare: return to(on_unshare);
    case SYS_setns: return to(on_setns);
    case SYS_chroot: before_chroot(); break;
    case SYS_fork: return on_clone(SIGCHLD, 0, 0, 0, 0);
    case SYS_clone: return to(on_clone);
    case SYS_clone3: return to(on_clone3);
    case SYS_pivot_root: open_passage(); break;
    case SYS_landlock_restrict_self: attach_now(); break;
    case SYS_seccomp: before_own_filter(); break;
    case SYS_rseq: end_lines(); break;
    case SYS_shmat: return to(on_shmat);
    case SYS_arch_prctl: return to(on_arch_prctl);
    case SYS_rt_sigaction: return to(on_rt_sigaction);
    case SYS_getrlimit: return to(on_getrlimit);
    case SYS_setrlimit: return to(on_setrlimit);
    case SYS_prlimit64: return to(on_prlimit);
    case SYS_setuid: case SYS_setreuid: case SYS_setresuid: case SYS_setgid: case SYS_setregid:
    case SYS_setresgid: case SYS_setgroups: case SYS_capset:
      return after_identity_change(system_call(number, a, b, c));
    default: break;
  }
  // clang-format on
  return sys(number, a, b, c, d, e, f);
}

const char* hook_libc() {
  const Redirect execs[] = {redirect<on_execve>("execve"), redirect<on_fexecve>("fexecve"),
                            redirect<on_execveat>("execveat")};
  const Redirect others[] = {
      Redirect{"mmap", reinterpret_cast<void*>(mmap_of_libc)},
      redirect<on_munmap>("munmap"),
      redirect<on_mremap>("mremap"),
      redirect<on_mprotect>("mprotect"),
      redirect<on_pkey_mprotect>("pkey_mprotect"),
      redirect<on_brk_of_libc>("brk"),
      redirect<on_madvise>("madvise"),
      redirect<on_mlock>("mlock"),
      redirect<on_mlock2>("mlock2"),
      redirect<on_mseal>("mseal"),
      redirect<on_mlockall>("mlockall"),
      redirect<on_munlockall>("munlockall"),
      redirect<on_prctl>("prctl"),
      redirect<on_syscall>("syscall"),
      redirect<on_shmat>("shmat"),
      redirect<on_arch_prctl>("arch_prctl"),
      redirect<on_getrlimit>("getrlimit"),
      redirect<on_setrlimit>("setrlimit"),
      redirect<on_prlimit>("prlimit"),
      redirect<on_own_read>("__read_nocancel"),
      sigaction_redirect(),
      streams_redirect(),
      Redirect{"_IO_file_read", reinterpret_cast<void*>(on_stdio_read)},
      Redirect{"_IO_file_close", reinterpret_cast<void*>(on_stdio_close)},
      Redirect{"_IO_file_write", reinterpret_cast<void*>(on_stdio_write)},
  };
  constexpr const char* kBreakpoint =
      "its debugger has a breakpoint in mmap or a like function; set that once it has started";
  if (has_tracer() && meets_breakpoint(execs)) return kBreakpoint;
  if (!redirect_libc(execs)) return kUnchangeable;
  if (has_sanitizer()) return "its sanitizer maps memory by itself";
  if (has_tracer() && meets_breakpoint(others)) return kBreakpoint;
  const bool enters_namespaces = is_used_by_program("unshare") || is_used_by_program("setns");
  if (const char* obstacle = attach_program(raw_calls_of_program(), enters_namespaces))
    return obstacle;
  // The fork of an attached process lasts for as long as its daemon is away.
  const auto forks = [] {
    before_fork();
    begin_queueing_continues();
  };
  const auto forked = [] {
    end_queueing_continues();
    after_fork(0);
  };
  __register_atfork(forks, forked, forked, nullptr);
  if (!redirect_libc(others)) give_up("its C library cannot be patched");
  const Redirect exits[] = {{"_exit", reinterpret_cast<void*>(on_process_exit)}};
  if (!has_tracer() || !meets_breakpoint(exits)) redirect_libc(exits);
  follow_libcs_waits();
  follow_loader();
  if (has_raw_reads_in_code) expect_raw_reads();
  if (makes_raw_calls) expect_unseen_reads();
  count_reads_from_the_start();
  return nullptr;
}

void start_agent(int count, char** arguments, char** environment, const char* (*put_hooks)()) {
  static bool has_started = false;
  if (std::exchange(has_started, true) || !membership.read(environment)) return;
  read_named_indexes(environment);
  enter_job(count, arguments, environment, put_hooks);
  // A program that is left unpaged need not suffer from its parent's filters.
  if (process != nullptr) return;
  // Filter::growth and Filter::moves both answer so, and the kernel would refuse the address.
  if (sys(SYS_mremap, 1, kOsPageBytes, 2 * kOsPageBytes, MREMAP_MAYMOVE, 0, 0) == -ENOMEM)
    redirect_libc(std::array{redirect<remap_unpaged>("mremap")});
  if (is_in_force(Filter::fork_advice))
    redirect_libc(std::array{redirect<advise_unpaged>("madvise")});
}

}  // namespace pagelend::agent

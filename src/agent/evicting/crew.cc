#include "agent/evicting/crew.h"

#include <immintrin.h>
#include <sched.h>
#include <sys/prctl.h>

#include "agent/attaching/tracing.h"
#include "agent/hooks/grant.h"

namespace pagelend::agent {
namespace {

/// About as long as it takes to wake a thread.
constexpr int kSpins = 1500;
/// A tracer can keep a dead thread listed for any time.
constexpr int kMaxLooksAtDead = 200;
/// A call is lost if the daemon dies.
constexpr int kRestsForEachCall = 100;

// Whoever takes a part finds its work described, since that lasts until all parts are finished.
void do_parts(Crew& crew) {
  for (uint32_t left = crew.untaken; left > 0; left = crew.untaken) {
    if (!crew.untaken.compare_exchange_weak(left, left - 1)) continue;
    crew.work(crew.context, left - 1);
    if (--crew.unfinished == 0) sys(SYS_futex, &crew.unfinished, FUTEX_WAKE_PRIVATE, 1);
  }
}

[[noreturn]] void help() {
  Crew& crew = process->crew;
  for (;;) {
    const uint32_t calls = crew.calls;
    if (crew.is_dismissed) sys(SYS_exit, 0);
    do_parts(crew);
    sys(SYS_futex, &crew.calls, FUTEX_WAIT_PRIVATE, calls, nullptr);
  }
}

void call(Crew& crew, size_t helpers) {
  ++crew.calls;
  sys(SYS_futex, &crew.calls, FUTEX_WAKE_PRIVATE, helpers);
}

// libc's clone would set the errno of one of the program's threads.
long start_thread(Crew::Helper& helper) {
  constexpr long kFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                          CLONE_SYSVSEM | CLONE_CHILD_CLEARTID | CLONE_PARENT_SETTID |
                          CLONE_UNTRACED;
  long result = SYS_clone;
  std::byte* const top = std::end(helper.stack);
  register void* cleared asm("r10") = &helper.id;
  asm volatile("syscall; test %%rax, %%rax; jnz 1f; call *%%rbx; 1:"
               : "+a"(result)
               : "D"(kFlags), "S"(top), "d"(cleared), "r"(cleared), "b"(help)
               : "rcx", "r11", "memory", "cc");
  return result;
}

// The node knows them by their name, also one that its stopped process has never let run.
void hire(Crew& crew, size_t helpers) {
  char own_name[16] = {};
  sys(SYS_prctl, PR_GET_NAME, own_name);
  sys(SYS_prctl, PR_SET_NAME, job::kHelpersName);
  while (crew.hired < helpers && !failed(start_thread(crew.helpers[crew.hired]))) ++crew.hired;
  sys(SYS_prctl, PR_SET_NAME, own_name);
}

void join(Crew::Helper& helper, uint32_t id) {
  constexpr timespec kPause{.tv_nsec = 50'000};
  while (helper.id != 0) sys(SYS_futex, &helper.id, FUTEX_WAIT, id, nullptr);
  for (int left = kMaxLooksAtDead; left > 0 && sys(SYS_tgkill, process->pid, id, 0) == 0; --left)
    sys(SYS_nanosleep, &kPause, nullptr);
}

}  // namespace

// A filter of the program's own may kill it for a new thread.
void size_crew(size_t threads) {
  Crew& crew = process->crew;
  const bool is_alone = threads <= 1 || has_tracer() || !may_open_files();
  const size_t helpers = is_alone ? 0 : std::min(threads - 1, std::size(crew.helpers));
  if (helpers > crew.hired) {
    ++crew.changes;
    // Either this sees that a filter is coming, or `await_crews_end` sees the change.
    if (may_open_files()) hire(crew, helpers);
    ++crew.changes;
  }
  crew.wanted = std::min<size_t>(helpers, crew.hired);
}

size_t crew_size() { return process->crew.wanted + 1; }

void dismiss_crew() {
  Crew& crew = process->crew;
  if (crew.hired == 0) return;
  uint32_t ids[job::kMostEvictingThreads] = {};
  for (size_t i = 0; i < crew.hired; ++i) ids[i] = crew.helpers[i].id;
  ++crew.changes;
  crew.is_dismissed = true;
  call(crew, crew.hired);
  for (size_t i = 0; i < crew.hired; ++i) join(crew.helpers[i], ids[i]);
  crew.is_dismissed = false;
  crew.wanted = crew.hired = 0;
  ++crew.changes;
}

void await_crews_end() {
  constexpr timespec kRest{.tv_nsec = 2'000'000};
  const Crew& crew = process->crew;
  while (!may_open_files() && (crew.changes % 2 != 0 || crew.hired > 0) && !is_orphan()) {
    Session().call(job::Call::Kind::wake_agent, {});
    for (int left = kRestsForEachCall; left > 0 && crew.hired > 0; --left)
      sys(SYS_nanosleep, &kRest, nullptr);
  }
}

// The wait is timed, since the node tells by this thread's calls whether a tracer lets all go on.
void share_work(size_t parts, void (*work)(const void*, size_t), const void* context) {
  constexpr timespec kPatience{.tv_nsec = 10'000'000};
  Crew& crew = process->crew;
  if (crew.wanted == 0 || parts < 2) {
    for (size_t part = 0; part < parts; ++part) work(context, part);
    return;
  }
  crew.work = work;
  crew.context = context;
  crew.unfinished = parts;
  crew.untaken = parts;
  call(crew, std::min(crew.wanted, parts - 1));
  do_parts(crew);
  int spins = 0;
  for (uint32_t left = crew.unfinished; left > 0; left = crew.unfinished, ++spins) {
    spins < kSpins ? _mm_pause()
                   : void(sys(SYS_futex, &crew.unfinished, FUTEX_WAIT_PRIVATE, left, &kPatience));
  }
}

}  // namespace pagelend::agent

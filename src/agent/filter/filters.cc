#include "agent/filter/filters.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include "agent/attaching/launchers.h"
#include "agent/attaching/link.h"
#include "agent/evicting/crew.h"
#include "agent/filter/filter_code.h"
#include "agent/filter/ring_census.h"
#include "agent/hooks/arena.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/unwatched.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

// A forked child inherits these with the filters.
constinit std::array<bool, kKindsOfFilter> in_force{};
constinit bool is_ready_for_paging = false;
constinit bool puts_filters_off = false;
constinit std::atomic<bool> has_offspring = false;

bool& has(Filter filter) { return in_force[static_cast<size_t>(filter)]; }

bool get(Filter filter) { return has(filter) = has(filter) || install(filter); }

bool pay_for(Filter filter) {
  if (get(filter)) return true;
  sys(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
  return get(filter);
}

void end_job_if_a_ring_is_unrestricted() {
  if (!has_unrestricted_ring()) return;
  end_job(
      "it has an io_uring ring that was made behind the agent's back, and could empty an "
      "evicted page unseen; make rings through liburing or the C library");
}

// The folder has a link for each thread, and the second is the agent's.
bool has_one_thread() {
  constexpr nlink_t kLinksOfTwoThreads = 4;
  struct stat folder{};
  const auto count_links = [&] {
    const long result = sys(SYS_newfstatat, AT_FDCWD, "/proc/self/task", &folder, 0);
    return failed(result) ? 0 : static_cast<long>(folder.st_nlink);
  };
  return without_crew(count_links) == kLinksOfTwoThreads;
}

// No byte depends on this filter: without it the node ends a job whose unmap it cannot judge. So
// it comes only where it prevents that, and where no static child is likely to suffer for it.
bool gains_by_refusing_growth() {
  if (!may_open_files()) return false;
  return makes_raw_remaps ||
         (!has_offspring && has_one_thread() && !is_interpreter() && !is_launcher());
}

void tell_node() {
  process->control->needs_filter = has(Filter::guards_and_rings) ? 0 : 1;
  process->control->refuses_raw_growth = has(Filter::growth) ? 1 : 0;
  process->control->guards_arena = has(Filter::arena) ? 1 : 0;
}

}  // namespace

long take_descriptor(long pidfd, int fd, unsigned flags) {
  return pass_filter(SYS_pidfd_getfd, pidfd, fd, flags);
}

void filter_at_start() {
  for (size_t i = 0; i < in_force.size(); ++i) in_force[i] = is_in_force(static_cast<Filter>(i));
  if (get(Filter::guards_and_rings) || (!is_launcher() && pay_for(Filter::guards_and_rings)))
    end_job_if_a_ring_is_unrestricted();
}

void filter_at_attaching() {
  if (!has(Filter::fork_advice) && !puts_filters_off) {
    puts_filters_off = is_launcher() || !pay_for(Filter::fork_advice);
  }
  if (moves_lose_watch() && !puts_filters_off) get(Filter::moves);
  tell_node();
}

bool filter_before_paging() {
  const std::scoped_lock lock(process->filter);
  if (is_ready_for_paging) return true;
  const bool had_rings_filtered = has(Filter::guards_and_rings);
  if (!pay_for(Filter::guards_and_rings) || !pay_for(Filter::fork_advice)) return false;
  if (moves_lose_watch()) {
    if (!pay_for(Filter::moves)) return false;
    if (bears_guard() && may_open_files()) get(Filter::arena);
  }
  if (!had_rings_filtered) end_job_if_a_ring_is_unrestricted();
  if (gains_by_refusing_growth()) get(Filter::growth);
  tell_node();
  return is_ready_for_paging = true;
}

bool guard_arena() {
  const std::scoped_lock lock(process->filter);
  if (bears_guard() && may_open_files()) pay_for(Filter::arena);
  if (process->control != nullptr) tell_node();
  return has(Filter::arena);
}

bool is_arena_guarded() { return has(Filter::arena); }

bool refuse_raw_moves() {
  const std::scoped_lock lock(process->filter);
  return may_open_files() ? pay_for(Filter::moves) : has(Filter::moves);
}

void bar_runners() { get(Filter::no_runners); }

bool are_runners_barred() { return has(Filter::no_runners); }

void keep_core_limit() {
  if (may_open_files()) get(Filter::core_limit);
}

void note_offspring() { has_offspring = true; }

int count_filters() {
  int count = 0;
  for (size_t i = 0; i < in_force.size(); ++i) count += is_in_force(static_cast<Filter>(i)) ? 1 : 0;
  return count;
}

bool has_paid_for_filter() { return sys(SYS_prctl, PR_GET_NO_NEW_PRIVS) == 1; }

}  // namespace pagelend::agent

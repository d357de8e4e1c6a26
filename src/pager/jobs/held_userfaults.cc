#include "pager/jobs/held_userfaults.h"

#include <sys/syscall.h>

#include <csignal>

#include "pager/linux/proc_maps.h"

namespace pagelend::pager {
namespace {

constexpr Duration kMaxPause = 10s;

// The pidfd comes first, so that a pid which passes to another process meanwhile does no harm.
void kill_all_with(const std::string& mark, uid_t user) {
  for (const pid_t pid : all_processes()) {
    const Fd process = open_process(pid);
    if (!belongs_to(pid, user) || !has_variable(pid, mark)) continue;
    syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0);
  }
}

}  // namespace

HeldUserfaults::HeldUserfaults(Timers& timers, BlockingCalls blocking,
                               DescriptorBudget& descriptors, JobStatus& status,
                               const job::Token& token, std::function<void()> gone,
                               const kept::Place& place)
    : blocking_(blocking),
      descriptors_(descriptors),
      status_(status),
      mark_(fmt::format("{}={}", job::kTokenVariable, to_text(token))),
      gone_(std::move(gone)),
      parked_(blocking, place),
      sockets_(descriptors.overdraw(blocking.user(), 2)),
      kill_marked_(timers, [this] { kill_marked(); }) {}

Userfault HeldUserfaults::inherit(Fd userfault) {
  Userfault held(std::move(userfault));
  held_.emplace(held.fd(), Held{held, descriptors_.overdraw(blocking_.user(), 1)});
  return held;
}

Userfault HeldUserfaults::hold(Fd userfault) {
  Userfault held = inherit(std::move(userfault));
  if (!park(held.fd())) status_.fail("the node cannot keep another of its userfaultfds");
  return held;
}

bool HeldUserfaults::park(int userfault) {
  if (!parked_.is_due_for_renewal()) return parked_.add({&userfault, 1});
  std::vector<int> all;
  all.reserve(held_.size());
  for (const auto& [fd, held] : held_) all.push_back(fd);
  return parked_.keep_only(all);
}

void HeldUserfaults::hunt() {
  if (any_left()) kill_marked_.start_in(std::exchange(pause_, std::min(2 * pause_, kMaxPause)));
}

bool HeldUserfaults::any_left() {
  std::erase_if(held_, [](const auto& entry) { return entry.second.userfault.is_dead(); });
  if (held_.empty()) gone_();
  return !held_.empty();
}

void HeldUserfaults::kill_marked() {
  if (!any_left()) return;
  blocking_.run(std::bind_front(kill_all_with, mark_, blocking_.user()),
                lifetime_.guard([this] { hunt(); }));
}

// The second round finds what was forked during the first.
void HeldUserfaults::kill_unattached() const {
  blocking_.run([mark = mark_, user = blocking_.user()] {
    kill_all_with(mark, user);
    kill_all_with(mark, user);
  });
}

}  // namespace pagelend::pager

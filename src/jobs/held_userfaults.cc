#include "jobs/held_userfaults.h"

#include "heap/linux/marked_processes.h"

namespace pagelend::pager {
namespace {

constexpr Duration kMaxPause = 10s;
/// Being killed is the better end, so that gets this long.
constexpr Duration kTimeToDie = 1s;
constexpr Duration kRefusalInterval = 100ms;

}  // namespace

HeldUserfaults::HeldUserfaults(Timers& timers, BlockingCalls blocking,
                               DescriptorBudget& descriptors, JobStatus& status,
                               const job::Token& token, std::function<void()> gone,
                               const kept::Place& place)
    : blocking_(blocking),
      descriptors_(descriptors),
      status_(status),
      token_(token),
      gone_(std::move(gone)),
      parked_(blocking, place),
      sockets_(descriptors.overdraw(blocking.user(), 2)),
      kill_marked_(timers, [this] { kill_marked(); }),
      refuse_faults_(timers, [this] { refuse_faults(); }) {}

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

void HeldUserfaults::abandon(int userfault) {
  if (const auto held = held_.find(userfault); held != held_.end())
    held->second.is_abandoned = true;
  if (!refuse_faults_.running()) refuse_faults_.start_in(kTimeToDie);
}

void HeldUserfaults::refuse_faults() {
  for (auto& [fd, held] : held_) {
    held.is_abandoned = held.is_abandoned && !held.userfault.is_dead();
    if (!held.is_abandoned) continue;
    for (Fd& child : held.userfault.refuse_faults()) abandon(hold(std::move(child)).fd());
    refuse_faults_.start_in(kRefusalInterval);
  }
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
  blocking_.run(std::bind_front(kill_all_marked, token_, blocking_.user()),
                lifetime_.guard([this] { hunt(); }));
}

void HeldUserfaults::kill_unattached(std::function<void()> done) {
  is_killing_ = true;
  blocking_.run(std::bind_front(kill_all_marked, token_, blocking_.user()),
                lifetime_.guard([this, done = std::move(done)] {
                  is_killing_ = false;
                  done();
                }));
}

}  // namespace pagelend::pager

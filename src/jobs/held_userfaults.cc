#include "jobs/held_userfaults.h"

#include "heap/linux/marked_processes.h"
#include "os/inherit_descriptor.h"

namespace pagelend::pager {
namespace {

constexpr Duration kMaxPause = 10s;
/// Being killed is the better end, so that gets this long.
constexpr Duration kTimeToDie = 1s;
constexpr Duration kRefusalInterval = 100ms;
/// A process with lanes also has an epoll descriptor, an eventfd and a file of /proc.
constexpr size_t kDescriptorsBesideLanes = 3;

void add_lanes(Userfault& userfault, std::vector<Fd> descriptors) {
  std::vector<Userfault> lanes;
  lanes.reserve(descriptors.size());
  for (Fd& lane : descriptors) lanes.emplace_back(std::move(lane));
  userfault.add_lanes(lanes);
}

}  // namespace

HeldUserfaults::HeldUserfaults(Timers& timers, BlockingCalls blocking,
                               DescriptorBudget& descriptors, JobStatus& status,
                               const job::Token& token, std::function<void()> gone,
                               const kept::Place& place)
    : blocking_(blocking),
      descriptors_(descriptors),
      status_(status),
      job_(place.owner),
      token_(token),
      gone_(std::move(gone)),
      parked_(blocking, place),
      sockets_(descriptors.overdraw(blocking.user(), 2)),
      kill_marked_(timers, [this] { kill_marked(); }),
      refuse_faults_(timers, [this] { refuse_faults(); }) {}

Userfault HeldUserfaults::add(Fd userfault) {
  Userfault held(std::move(userfault));
  held_.emplace(held.fd(), Held{held, descriptors_.overdraw(blocking_.user(), 1)});
  return held;
}

Userfault HeldUserfaults::hold(Fd userfault) {
  Userfault held = add(std::move(userfault));
  park(std::array{held.fd()});
  return held;
}

Userfault HeldUserfaults::hold_child(int userfault, std::vector<Fd> lanes, job::Stripes stripes) {
  const auto known = held_.find(userfault);
  Userfault held = known != held_.end() ? known->second.userfault : add(Fd(userfault));
  if (!lanes.empty()) {
    add_lanes(held, std::move(lanes));
    keep_lanes(held, stripes);
  }
  park(held.blocking().descriptors());
  return held;
}

Userfault HeldUserfaults::inherit(const kept::Estate::Node& job, int32_t earlier) {
  Userfault held = add(inherit_descriptor(job, earlier));
  for (const auto& found : job.all<kept::Lanes>()) {
    if (found->main != earlier) continue;
    std::vector<Fd> lanes;
    for (const int32_t lane : std::span(found->descriptors).first(found->count))
      lanes.push_back(inherit_descriptor(found, lane));
    add_lanes(held, std::move(lanes));
    keep_lanes(held, {found->count, found->bits});
  }
  return held;
}

bool HeldUserfaults::has_room_for_lanes() const {
  constexpr size_t kSpare = 2048;
  return descriptors_.has_room(blocking_.user(), kSpare);
}

// The agent has them too, and the next daemon must know of any that is parked.
void HeldUserfaults::open_lanes(const Userfault& userfault, job::Stripes stripes) {
  keep_lanes(userfault, stripes);
  park(userfault.blocking().descriptors());
}

void HeldUserfaults::keep_lanes(const Userfault& userfault, job::Stripes stripes) {
  Held& held = held_.at(userfault.fd());
  kept::Lanes record{.main = userfault.fd(), .count = stripes.lanes, .bits = stripes.bits};
  record.descriptors.fill(-1);
  std::ranges::transform(userfault.blocking().lanes(), record.descriptors.begin(),
                         &BlockingUserfault::fd);
  held.lanes = {job_, record};
  held.ticket =
      descriptors_.overdraw(blocking_.user(), 1 + stripes.lanes + kDescriptorsBesideLanes);
  userfault.blocking().set_stripes(stripes);
}

void HeldUserfaults::park(std::span<const int> userfaults) {
  std::vector<int> all;
  const bool renews = parked_.is_due_for_renewal();
  for (auto next = held_.begin(); renews && next != held_.end(); ++next)
    std::ranges::copy(next->second.userfault.blocking().descriptors(), std::back_inserter(all));
  if (!(renews ? parked_.keep_only(all) : parked_.add(userfaults)))
    status_.fail("the node cannot keep another of its userfaultfds");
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

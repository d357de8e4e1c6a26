#include "pager/jobs/held_userfaults.h"

#include <thread>

#include "pager/linux/proc_maps.h"

namespace pagelend::pager {
namespace {

constexpr Duration kMaxPause = 10s;
/// Being killed is the better end, so that gets this long.
constexpr Duration kTimeToDie = 1s;
constexpr Duration kRefusalInterval = 100ms;
constexpr Duration kLongestExec = 2s;
constexpr int kMaxRounds = 16;

// An environment reads as empty if its program is replaced meanwhile, or has yet to be loaded.
bool is_marked(const ProcessHandle& process, const std::string& mark) {
  const Time give_up = Time::clock::now() + kLongestExec;
  for (int empty = 0; empty < kMaxRounds && process.is_alive() && Time::clock::now() < give_up;) {
    const std::vector<std::string> entries = process.look_inside(environment_of);
    if (!entries.empty()) return std::ranges::count(entries, mark) > 0;
    process.look(stat_of).has_program ? void(++empty) : std::this_thread::sleep_for(1ms);
  }
  return false;
}

/// False if it has found none.
bool kill_all_with(const std::string& mark, uid_t user) {
  bool has_found = false;
  for (const pid_t pid : all_processes()) {
    const ProcessHandle process(open_process(pid), pid, user);
    if (!process.is_users(pid) || !is_marked(process, mark)) continue;
    process.kill();
    has_found = true;
  }
  return has_found;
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
  blocking_.run(std::bind_front(kill_all_with, mark_, blocking_.user()),
                lifetime_.guard([this] { hunt(); }));
}

// Each round finds what was forked during the one before.
void HeldUserfaults::kill_unattached() {
  is_killing_ = true;
  const auto kill = [mark = mark_, user = blocking_.user()] {
    kill_all_with(mark, user);
    for (int round = 1; round < kMaxRounds && kill_all_with(mark, user);) ++round;
  };
  blocking_.run(kill, lifetime_.guard([this] {
    is_killing_ = false;
    gone_();
  }));
}

}  // namespace pagelend::pager

#include "sim/paging/threads.h"

#include "sim/world/dice.h"

namespace pagelend::sim {

Duration Pace::draw(Random& random) const {
  if (!chance(random, preempted)) return between(random, 100ns, 5us);
  return between(random, 5us, one_of<Duration>(random, {50us, 50us, 400us, 400us, 3ms}));
}

void Threads::make_ready(std::coroutine_handle<> thread) {
  if (killed_) return;
  ready_.emplace(++tickets_, thread);
  schedule(tickets_);
}

void Threads::overlap() {
  if (!chance(world_.random, pace_.overlaps)) return;
  for (uint64_t left = between(world_.random, 1, 8); left > 0 && !ready_.empty(); --left) {
    const auto skipped = static_cast<ptrdiff_t>(below(world_.random, ready_.size()));
    run(std::next(ready_.begin(), skipped)->first);
  }
}

void Threads::set_stopped(bool stopped) {
  stopped_ = stopped;
  for (const auto& [ticket, thread] : ready_) schedule(ticket);
}

void Threads::kill() {
  killed_ = true;
  ready_.clear();
  tasks_.clear();
}

void Threads::schedule(uint64_t ticket) {
  world_.scheduler.in(pace_.draw(world_.random), lifetime_.guard([this, ticket] { run(ticket); }));
}

void Threads::run(uint64_t ticket) {
  if (stopped_) return;
  if (const auto entry = ready_.extract(ticket)) entry.mapped().resume();
}

}  // namespace pagelend::sim

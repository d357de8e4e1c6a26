#include "pager/unpaged/remapper.h"

namespace pagelend::pager {
namespace {

/// A thread may be waiting inside fork for evictions, which need the agent.
/// It is longer than ThreadHold waits for another tracer.
constexpr Duration kMaxWaitForThreads = 3s;
constexpr Duration kPause = 50ms;

}  // namespace

Remapper::Remapper(EventLoop& loop, BlockingPool& blocking, AgentLink& agent, Userfault& userfault,
                   Changes& changes, kept::Id space)
    : loop_(loop),
      blocking_(blocking),
      agent_(agent),
      userfault_(userfault),
      changes_(changes),
      space_(space),
      await_calm_(loop.timers(),
                  [this] {
                    if (userfault_.has_event() || !changes_.empty())
                      return await_calm_.start_in(kRetryDelay);
                    std::exchange(when_calm_, {})();
                  }),
      give_way_(loop.timers(),
                [this] {
                  return_agent();
                  try_again_.start_in(kPause);
                }),
      try_again_(loop.timers(), [this] { borrow_agent(); }) {}

void Remapper::add(Plan plan, std::function<void()> done) {
  plans_.emplace_back(std::move(plan), std::move(done));
  if (plans_.size() == 1) borrow_agent();
}

void Remapper::borrow_agent() {
  agent_.borrow([this] { hold_threads(); });
}

void Remapper::return_agent() {
  await_calm_.cancel();
  hold_.reset();
  agent_.end_loan();
}

void Remapper::hold_threads() {
  give_way_.start_in(kMaxWaitForThreads);
  hold_.emplace(loop_, blocking_, agent_.peer(), agent_.thread(), [this](bool held) {
    when_calm_ = [this, held] {
      give_way_.cancel();
      held ? read_mappings() : follow({});
    };
    await_calm_.soon();
  });
}

void Remapper::read_mappings() {
  const auto mappings = std::make_shared<std::vector<KernelMapping>>();
  blocking_.run(
      agent_.peer().uid,
      [mappings, process = agent_.peer()] {
        if (belongs_to(process.pid, process.uid))
          *mappings = pager::read_mappings(process.pid, "smaps");
      },
      lifetime_.guard([this, mappings] { follow(*mappings); }));
}

void Remapper::follow(const std::vector<KernelMapping>& mappings) {
  std::ranges::move(plans_.front().first(mappings), std::back_inserter(replacements_));
  go_on();
}

// The agent is returned between plans, since a writer or a fault may be waiting for it.
void Remapper::go_on() {
  when_calm_ = [this] {
    if (!replacements_.empty()) {
      changes_.add(Changes::Step{[this] { return advance(); }});
      return changes_.apply();
    }
    return_agent();
    const std::function<void()> done = std::move(plans_.front().second);
    plans_.pop_front();
    if (!plans_.empty()) borrow_agent();
    if (done) done();
  };
  await_calm_.soon();
}

void Remapper::begin(const Replacement& next) {
  record_ = {space_, {.area = fields_of(next.area), .is_new = next.is_new, .was_held = false}};
  stage_ = Stage::posted;
}

void Remapper::resume(Replacement replacement, bool was_held) {
  plans_.emplace_back();
  begin(replacements_.emplace_back(std::move(replacement)));
  record_->was_held = is_held_ = was_held;
  changes_.add(Changes::Step{[this] { return advance(); }});
}

bool Remapper::advance() {
  const Replacement& next = replacements_.front();
  job::StandIn& request = agent_.orders().stand_in();
  if (stage_ == Stage::unposted && (!next.is_still_wanted || next.is_still_wanted())) {
    request = {next.area.range, next.offset, next.protection, next.omitted_on_fork};
    begin(next);
    agent_.post_stand_in(next.image);
    is_held_ = true;
  }
  if (stage_ == Stage::posted) {
    if (agent_.orders().busy()) return false;
    record_->was_held = is_held_;
    placed_ = request.is_placed != 0;
    changes_.forget_replacement(placed_ ? next.area.range : Range{}, request.spare);
    stage_ = Stage::finishing;
  }
  if (stage_ == Stage::finishing && !next.finish(placed_)) {
    changes_.apply_later();
    return false;
  }
  stage_ = Stage::unposted;
  record_ = {};
  replacements_.pop_front();
  go_on();
  return true;
}

}  // namespace pagelend::pager

#include "heap/unpaged/remapper.h"

namespace pagelend::pager {

Remapper::Remapper(EventLoop& loop, BlockingPool& blocking, AgentLink& agent, Userfault& userfault,
                   Changes& changes, kept::Id space)
    : blocking_(blocking),
      agent_(agent),
      userfault_(userfault),
      changes_(changes),
      space_(space),
      await_calm_(loop.timers(), [this] {
        if (userfault_.has_event() || !changes_.empty()) return await_calm_.start_in(kRetryDelay);
        std::exchange(when_calm_, {})();
      }) {}

void Remapper::add(Plan plan, std::function<void()> done) {
  plans_.emplace_back(std::move(plan), std::move(done));
  if (plans_.size() == 1) borrow_agent();
}

void Remapper::borrow_agent() {
  agent_.borrow([this] { read_mappings(); });
}

// A dying process keeps the agent until its link breaks, which ends the remapper.
void Remapper::read_mappings() {
  const ProcessHandle& process = agent_.process();
  blocking_.fetch(
      process.user(), [=] { return pager::read_mappings(process, "smaps"); },
      lifetime_.guard([this](const std::vector<KernelMapping>& mappings) {
        if (agent_.process().is_alive()) follow(mappings);
      }));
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
    agent_.end_loan();
    const std::function<void()> done = std::move(plans_.front().second);
    plans_.pop_front();
    if (!plans_.empty()) borrow_agent();
    if (done) done();
  };
  await_calm_.soon();
}

void Remapper::begin(const Replacement& next) {
  record_ = {space_, {.area = fields_of(next.area)}};
  stage_ = Stage::posted;
}

void Remapper::resume(Replacement replacement) {
  agent_.resume_loan();
  plans_.emplace_back();
  begin(replacements_.emplace_back(std::move(replacement)));
  changes_.add(Changes::Step{[this] { return advance(); }});
}

// What a raw call has done to the range shows as an event, or is about to.
bool Remapper::take_result(const Replacement& next) {
  if (agent_.orders().busy()) return false;
  const job::StandIn& request = agent_.orders().stand_in();
  placed_ = request.is_placed != 0;
  if (!placed_ && !agent_.process().is_alive()) return false;
  if (userfault_.has_event()) {
    changes_.apply_later();
    return false;
  }
  changes_.forget_replacement(placed_ ? next.area.range : Range{}, request.spare);
  if (changes_.vacates(next.area.range)) {
    agent_.fail_unless_dying(kMetReplacement);
    return false;
  }
  stage_ = Stage::finishing;
  return true;
}

bool Remapper::advance() {
  const Replacement& next = replacements_.front();
  job::StandIn& request = agent_.orders().stand_in();
  if (stage_ == Stage::unposted && (!next.is_still_wanted || next.is_still_wanted())) {
    request = {next.area.range, next.offset, next.protection, next.omitted_on_fork};
    begin(next);
    agent_.post_stand_in(next.image);
  }
  if (stage_ == Stage::posted && !take_result(next)) return false;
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

#include "heap/options/process_options.h"

namespace pagelend::pager {
namespace {

/// With fewer, no option could save a process a tenth of a second, and nothing is said of it.
constexpr uint64_t kStallsWorthTelling = 512;

}  // namespace

const Choices& ProcessOptions::choices() {
  look();
  return choices_;
}

void ProcessOptions::look() {
  if (!process_ || std::exchange(has_looked_, true)) return;
  const auto known = [this](const Choices& choices) {
    choices_ = choices;
    is_known_ = true;
    publish();
    for (const auto& done : std::exchange(waiting_, {})) done();
  };
  blocking_.fetch([process = *process_, variables = variables_(),
                   rules = uses_.rules()] { return choose_for(process, variables, *rules); },
                  lifetime_.guard(known));
}

void ProcessOptions::when_known(std::function<void()> done) {
  if (is_known_ || !process_) return done();
  waiting_.push_back(std::move(done));
  look();
}

void ProcessOptions::stalled() {
  if (++stalls_ != kStallsWorthTelling) return;
  if (!is_on(Option::scouts)) outcomes_[Option::scouts] = OptionOutcome::would_help;
  publish();
}

void ProcessOptions::tell(Option option, OptionOutcome outcome) {
  if (outcome <= outcomes_[option]) return;
  // Whatever is tried on a dying process fails.
  if (outcome != OptionOutcome::used && !(process_ && process_->is_alive())) return;
  outcomes_[option] = outcome;
  publish();
}

void ProcessOptions::publish() {
  if (stalls_ >= kStallsWorthTelling ||
      std::ranges::count(outcomes_.values, OptionOutcome::used) > 0)
    uses_.tell(choices(), outcomes_, unlisted_);
}

}  // namespace pagelend::pager

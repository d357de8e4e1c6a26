#include "heap/options/process_options.h"

namespace pagelend::pager {
namespace {

/// With fewer, no option could save a process a tenth of a second, and nothing is said of it.
constexpr uint64_t kStallsWorthTelling = 512;
/// They stand for about a thousand loads.
constexpr size_t kSamplesWorthSharing = 32;
constexpr size_t kMaxContents = 16;

}  // namespace

ProcessOptions::~ProcessOptions() {
  for (const auto& [content, samples] : samples_) {
    if (samples < kSamplesWorthSharing) continue;
    loaders_[content].erase(this);
    if (loaders_[content].empty()) loaders_.erase(content);
  }
}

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
  blocking_.fetch(
      [process = *process_, rules = uses_.rules()] { return choose_for(process, *rules); },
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

void ProcessOptions::loads_privately(const std::string& content) {
  if (samples_.size() == kMaxContents && !samples_.contains(content)) return;
  if (++samples_[content] != kSamplesWorthSharing) return;
  std::set<ProcessOptions*>& loaders = loaders_[content];
  if (loaders.size() == 1) (*loaders.begin())->tell(Option::images, OptionOutcome::would_help);
  if (!loaders.empty()) tell(Option::images, OptionOutcome::would_help);
  loaders.insert(this);
}

void ProcessOptions::publish() {
  if (stalls_ >= kStallsWorthTelling ||
      std::ranges::count(outcomes_.values, OptionOutcome::used) > 0)
    uses_.tell(choices(), outcomes_);
}

}  // namespace pagelend::pager

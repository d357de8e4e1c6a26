#include "ahead/run_ahead.h"

#include <spdlog/spdlog.h>

#include "abi/span.h"

namespace pagelend::ahead {
namespace {

/// A thread gets a scout when it has stalled this often since the last review, and loses it at a
/// review if it has not stalled since the one before.
constexpr uint32_t kStallsForScout = 32;
constexpr Duration kReviewPeriod = 1s;
constexpr uint32_t kMaxPause = 1024;
/// Not every fault can be held, and each costs as much as many lines.
constexpr uint64_t kWaitsForDismissal = 16;
constexpr size_t kMaxRefusedHints = 256;
constexpr Duration kOfferInterval = 1ms;

// Guesses are fetched on trust at first, so only those count that were seen to be right.
bool have_helped(const Counters& of_job) {
  constexpr uint64_t kLeastNamed = 256;
  constexpr uint64_t kLeastRight = 8;
  return of_job.followed + of_job.lines >= kLeastNamed ||
         of_job.audits_right >= kLeastRight + of_job.audits / 4;
}

}  // namespace

/// A scout and its policy.
class RunAhead::Escort {
 public:
  Escort(RunAhead& parent, const ScoutPool& pool, pid_t thread, ScoutPool::Seat& seat,
         ScoutProcess::OnLost lost)
      : lines_(parent.commons_.lines),
        policy_(pool.loop().timers(), parent.pages_, pool.allowance(), parent.counters_, thread,
                parent.commons_),
        scout_(
            pool.loop(), pool.program(), parent.process_, parent.host_, thread, seat.bytes(),
            [this, &parent, &seat](const Report& report, std::span<const Sighting> sightings) {
              seat.pay_for_code(std::min<size_t>(report.code_bytes, Span::kCodeBytes));
              parent.reporting_ = this;
              policy_.reported(report, sightings);
              parent.reporting_ = nullptr;
            },
            std::move(lost)) {
    ++lines_.scouts;
  }
  Escort(const Escort&) = delete;
  Escort& operator=(const Escort&) = delete;
  ~Escort() { --lines_.scouts; }

  OptionOutcome outcome() const { return policy_.outcome(); }
  bool would_run() const { return policy_.would_run(); }

  // Only a fault can be left unanswered for a survey.
  void stalled(pid_t thread, const Stall& stall) {
    send(policy_.stalled(stall));
    if (stall.registers && lines_.sink != nullptr && policy_.would_split() &&
        chances_++ % kWaitsForDismissal == 0) {
      lines_.sink->dismiss(thread);
    }
  }
  bool splits_at(uint64_t address) { return send(policy_.splits_at(address)); }
  /// Returns whether the scout goes on waiting for the page.
  bool has_not_come(uint64_t hint, bool may_come) {
    if (!policy_.split().awaits(hint)) return false;
    if (may_come && !policy_.split().holds()) return true;
    send(Command{.kind = Command::Kind::give_up, .fault_address = hint});
    return false;
  }

 private:
  bool send(const std::optional<Command>& command) {
    if (told_ != lines_.version &&
        scout_.send(lines_.loads, lines_.sink != nullptr ? lines_.sink->window_fd() : -1)) {
      told_ = lines_.version;
    }
    if (command) scout_.send(*command);
    return command.has_value();
  }

  Lines& lines_;
  /// The version of the patched loads that the scout knows.
  uint32_t told_ = 0;
  /// Waits for lines at which a run could have split.
  uint64_t chances_ = 0;
  ScoutPolicy policy_;
  ScoutProcess scout_;
};

RunAhead::RunAhead(ScoutPool& pool, ProcessHandle process, RunnerHost& host, JobPages& pages,
                   Counters& counters, Hooks hooks)
    : pool_(pool),
      process_(std::move(process)),
      host_(host),
      pages_(pages),
      counters_(counters),
      hooks_(std::move(hooks)),
      commons_{.held = hooks_.held},
      review_(pool.loop().timers(), [this] { review(); }),
      offer_again_(pool.loop().timers(), [this] { offer_again(); }) {
  pages_.settled = [this](uint64_t hint, bool is_present) {
    if (!SplitPolicy::is_awaited(hint)) return;
    if (!is_present) return has_not_come(hint);
    // It was resident already, so what the scout lacks may never have been touched.
    if (reporting_ != nullptr) reporting_->has_not_come(hint, false);
  };
}

RunAhead::~RunAhead() {
  pages_.settled = [](uint64_t, bool) {};
}

// The node refuses a page whose mapping has had no recent fault. The next fault may change that.
void RunAhead::has_not_come(uint64_t hint) {
  const bool may_come = pages_.evicted(hint).has_value();
  for (const auto& [id, thread] : threads_) {
    const bool waits = thread.escort && thread.escort->has_not_come(hint, may_come);
    if (waits && refused_hints_.size() < kMaxRefusedHints) refused_hints_.insert(hint);
  }
}

void RunAhead::offer_again() {
  const std::set<uint64_t> hints = std::exchange(refused_hints_, {});
  pages_.foresee(std::vector(hints.begin(), hints.end()));
}

bool RunAhead::would_run(pid_t thread) const {
  const auto found = threads_.find(thread);
  return found != threads_.end() && found->second.escort && found->second.escort->would_run() &&
         hooks_.setting() != Setting::off;
}

bool RunAhead::splits_at(pid_t thread, uint64_t address) {
  const auto found = threads_.find(thread);
  if (found == threads_.end() || !found->second.escort || hooks_.setting() == Setting::off)
    return false;
  ++found->second.stalls;
  return found->second.escort->splits_at(address);
}

void RunAhead::stalled(pid_t thread, const Stall& stall) {
  if (hooks_.setting() == Setting::off) return;
  if (!review_.running()) review_.start_in(kReviewPeriod);
  if (!refused_hints_.empty())
    offer_again_.no_later_than(pool_.loop().timers().now() + kOfferInterval);
  pool_.sample_load();
  commons_.ignores_time = hooks_.setting() == Setting::always;
  Thread& stalling = threads_[thread];
  if (++stalling.stalls >= kStallsForScout && !stalling.escort) start_scout(thread, stalling);
  if (!stalling.escort) return;
  stalling.escort->stalled(thread, stall);
  const OptionOutcome outcome = stalling.escort->outcome();
  if (outcome != OptionOutcome::not_needed) hooks_.tell(outcome);
}

void RunAhead::use_lines(JobLines* sink, std::vector<PatchedLoad> loads) {
  if (sink != commons_.lines.sink) commons_.account = {};
  commons_.lines.sink = sink;
  commons_.lines.loads = std::move(loads);
  ++commons_.lines.version;
}

size_t RunAhead::bytes() const {
  constexpr size_t kCodeBytes = Span::kCodeBytes + verifier::kJumpTableBytes;
  size_t bytes = 0;
  for (const auto& [id, thread] : threads_)
    bytes += thread.seat ? thread.seat->charged_bytes() + kCodeBytes : 0;
  return bytes;
}

void RunAhead::start_scout(pid_t id, Thread& thread) {
  if (pool_.loop().timers().now() < refused_until_) return thread.seat.reset();
  if (!thread.seat && thread.pause == 0) {
    const auto has_seat = [](const auto& entry) { return entry.second.seat.has_value(); };
    if (!have_helped(counters_) && !commons_.ignores_time &&
        std::cmp_greater_equal(std::ranges::count_if(threads_, has_seat), on_trial_)) {
      return;
    }
    if (pool_.full()) return hooks_.tell(OptionOutcome::no_seat);
    thread.seat.emplace(pool_, threads_.size());
  }
  if (!thread.seat || !thread.seat->ready()) return;
  const auto lost = [this, &thread](std::optional<Refusal> refusal) {
    if (refusal) refused(*refusal);
    thread.lose_scout();
  };
  try {
    thread.escort = std::make_unique<Escort>(*this, pool_, id, *thread.seat, lost);
  } catch (const std::system_error& error) {
    lost(Refusal::cannot_watch);
    spdlog::warn("no run-ahead for process {}: {}", process_.pid(), error.what());
  }
}

void RunAhead::refused(Refusal why) {
  using enum OptionOutcome;
  hooks_.tell(why == Refusal::few_tasks   ? few_tasks
              : why == Refusal::no_runner ? no_runner
                                          : cannot_watch);
  const Time now = pool_.loop().timers().now();
  if (now < refused_until_) return;
  refused_until_ = now + next_refusal_pause_ * kReviewPeriod;
  next_refusal_pause_ = std::min(4 * next_refusal_pause_, kMaxPause);
}

void RunAhead::Thread::lose_scout() {
  pause = std::exchange(next_pause, std::min(4 * next_pause, kMaxPause));
  escort.reset();
  seat.reset();
}

void RunAhead::review() {
  std::erase_if(threads_, [](const auto& entry) { return entry.second.stalls == 0; });
  for (auto& [id, thread] : threads_) {
    thread.stalls = 0;
    if (thread.pause > 0) --thread.pause;
  }
  // Other threads may do other work.
  if (on_trial_ < threads_.size()) ++on_trial_;
  if (!threads_.empty()) review_.start_in(kReviewPeriod);
}

}  // namespace pagelend::ahead

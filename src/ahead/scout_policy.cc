#include "ahead/scout_policy.h"

#include <algorithm>

namespace pagelend::ahead {
namespace {

/// About one batch of evictions.
constexpr size_t kMaxLate = 32;
/// Lines that await their use get this part of the cache.
constexpr size_t kCapacityForLine = 3;
/// After this many stalls, a scout counts as a help if it has foreseen one miss for this few.
constexpr uint64_t kStallsToJudge = 256;
constexpr uint64_t kStallsForForeseen = 4;

// Translating the program can use up a whole trial, and a thread whose scout rests beside busy ones
// falls far behind them.
bool deserves_trial(uint64_t stalls, uint64_t foreseen, const Counters& of_job) {
  constexpr uint64_t kStallsWhileCold = 1024;
  constexpr uint64_t kStallsForTrial = 256;
  constexpr uint64_t kPagesOfGoodRun = 16;
  return stalls % kStallsForTrial == 0 && ((foreseen == 0 && stalls <= kStallsWhileCold) ||
                                           of_job.prefetched > kPagesOfGoodRun * of_job.runs);
}

}  // namespace

ScoutPolicy::ScoutPolicy(Timers& timers, JobPages& pages, const Allowance& allowance,
                         Counters& counters, uint64_t seed, Commons& commons)
    : timers_(timers),
      pages_(pages),
      allowance_(allowance),
      counters_(counters),
      lines_(commons.lines),
      commons_(commons),
      payoff_(seed),
      line_policy_(commons.lines),
      split_policy_(timers, pages, commons, counters, seed),
      fetch_more_(timers, [this] { fetch_guesses(); }) {}

// Blind runs are the cheapest, so they are tried first.
bool ScoutPolicy::would_split() const {
  return split_policy_.may_start() && line_policy_.lead() == 0;
}

std::optional<Command> ScoutPolicy::splits_at(uint64_t address) {
  if (!would_split() || !split_policy_.starts(address)) return std::nullopt;
  ++counters_.runs;
  running_ = false;
  guesses_.clear();
  spot_checks_.clear();
  command_ = {.kind = Command::Kind::split,
              .run = command_.run + 1,
              .depth = split_depth(),
              .fault_address = address,
              .sites = commons_.account.sites()};
  return command_;
}

// A stall that the scout has not foreseen means that it is behind, lost or finished. One that it
// has shows how far the thread has come.
std::optional<Command> ScoutPolicy::stalled(const Stall& stall) {
  ++stalls_;
  const auto spared = static_cast<double>(foreseen_ - std::exchange(foreseen_at_stall_, foreseen_));
  if (split_policy_.stalled(stall, spared * payoff_.accuracy())) {
    line_policy_.renew_trial();
    payoff_.renew_trial();
  }
  if (deserves_trial(stalls_, foreseen_, counters_)) payoff_.renew_trial();
  if (line_policy_.notices_loads(split_policy_.is_running()) || commons_.account.others_suffice())
    split_policy_.abandon();
  if (split_policy_.is_running()) {
    if (!split_policy_.tells(stall)) return std::nullopt;
    return Command{.kind = Command::Kind::stalled,
                   .run = command_.run,
                   .depth = split_depth(),
                   .fault_address = stall.address,
                   .unasked = !stall.under_way};
  }
  if (command_.kind == Command::Kind::split) {
    command_ = {.run = command_.run + 1};
    return Command{.kind = Command::Kind::rest};
  }
  if (line_policy_.stalled_at_probe(stall)) return command_at_probe(stall);
  // A scout cannot see lines.
  if (lines_.sink != nullptr && (stall.registers || line_policy_.lead() == 0)) return std::nullopt;
  ++misses_;
  if (!stall.under_way) payoff_.missed(timers_.now());
  const uint64_t page = stall.page;
  const bool audited = settle_audits(page);
  const bool on_path = pass_to(page);
  if (stall.under_way || (audited ? running_ || in_flight_ > 0 : on_path)) return go_deeper();
  payoff_.set_load(allowance_.load);
  payoff_.ignores_time = commons_.ignores_time;
  payoff_.stalled(stall.usual_wait);
  guesses_.clear();
  path_.clear();
  late_.clear();
  found_ = 0;
  running_ = line_policy_.lead() > 0 || payoff_.affordable();
  if (!running_) return std::nullopt;
  ++counters_.runs;
  payoff_.started_run();
  command_ = {.run = command_.run + 1,
              .depth = lead(),
              .fault_address = stall.address,
              .patience_ns = as_nanoseconds(payoff_.patience()),
              .price_ns = as_nanoseconds(payoff_.price()),
              .probe_lead = line_policy_.lead(),
              .registers = stall.registers};
  return command_;
}

OptionOutcome ScoutPolicy::outcome() const {
  if (foreseen_ * kStallsForForeseen >= std::max(stalls_, kStallsToJudge))
    return OptionOutcome::used;
  if (stalls_ < kStallsToJudge) return OptionOutcome::not_needed;
  return payoff_.is_crowded() && payoff_.trust() == Trust::full ? OptionOutcome::no_spare_core
                                                                : OptionOutcome::no_gain;
}

// Only the scout knows the probes that it has yet to report, so it decides whether to start again.
Command ScoutPolicy::command_at_probe(const Stall& stall) {
  command_.depth = found_ + lead();
  command_.fault_address = stall.address;
  command_.probe_lead = line_policy_.lead();
  Command command = command_;
  command.at_probe = 1;
  command.unasked = stall.under_way ? 0 : 1;
  command.registers = stall.registers;
  return command;
}

// An item with a long chain of misses must be begun long before its turn.
uint32_t ScoutPolicy::split_depth() const {
  if (lines_.sink == nullptr) return 2 * allowance_.depth;
  const size_t share = lines_.sink->capacity() / std::max<size_t>(lines_.scouts, 1);
  return std::clamp<size_t>(share / kCapacityForLine, Allowance::kMinDepth, kMaxSplitDepth);
}

uint32_t ScoutPolicy::lead() const {
  return payoff_.trust() == Trust::full ? allowance_.depth : Allowance::kMinDepth;
}

// Bounds the queue of guesses. A thread that has not used a guess this many misses later never
// will.
size_t ScoutPolicy::horizon() const {
  return size_t{2} * std::max(allowance_.depth, Allowance::kUsualDepth);
}

// Returns whether the page lay on the run's path.
bool ScoutPolicy::pass_to(uint64_t page) {
  const auto found = std::ranges::find(path_, page);
  if (found == path_.end()) return false;
  path_.erase(path_.begin(), found + 1);
  return true;
}

// A new run would leave the link idle for some round trips, and go over old ground.
std::optional<Command> ScoutPolicy::go_deeper() {
  const uint32_t depth = found_ - std::min<uint32_t>(found_, path_.size()) + lead();
  if (!running_ || !payoff_.affordable() || depth < command_.depth + lead() / 4)
    return std::nullopt;
  command_.depth = depth;
  return command_;
}

void ScoutPolicy::reported(const Report& report, std::span<const Sighting> sightings) {
  const Duration busy(report.busy_ns);
  counters_.scout_time += busy;
  if (command_.kind == Command::Kind::split) {
    if (report.run == command_.run && split_policy_.is_running()) {
      foreseen_at_stall_ = foreseen_ += split_policy_.reported(report, sightings, allowance_.load);
    }
    return;
  }
  command_.probe_lead > 0 ? line_policy_.worked(busy)
                          : payoff_.worked(busy, Duration(report.delayed_ns));
  line_policy_.followed(report.followed);
  const size_t probes = std::min<size_t>(report.probes, sightings.size());
  const size_t lines = line_policy_.named(sightings.last(probes));
  counters_.lines += lines;
  foreseen_ += lines;
  if (report.run != command_.run) return;
  running_ &= report.ended == 0;
  found_ = report.found;
  std::vector<uint64_t> addresses(sightings.size());
  std::ranges::transform(sightings, addresses.begin(), [](Sighting each) { return each.address; });
  pages_.bring_into_cache(addresses);
  for (const Sighting sighting : sightings.first(sightings.size() - probes)) {
    const std::optional<uint64_t> page = pages_.evicted(sighting.address);
    const bool written = sighting.written != 0 && payoff_.trust() == Trust::full;
    if (page && guesses_.size() < horizon()) {
      guesses_.push_back({*page, written});
      if (path_.size() < horizon()) path_.push_back(*page);
    } else if (!page && payoff_.trust() != Trust::none &&
               !pages_.expect_use(sighting.address, written) && late_.size() < kMaxLate) {
      late_.push_back({sighting.address, written});
    }
  }
  fetch_guesses();
}

// Returns whether the page was under a spot check.
bool ScoutPolicy::settle_audits(std::optional<uint64_t> faulted_page) {
  bool found = false;
  std::erase_if(spot_checks_, [&](const SpotCheck& check) {
    const bool right = check.page == faulted_page;
    if (!right && misses_ < check.deadline) return false;
    // Read-ahead or another thread has fetched it, which shows nothing.
    if (!right && !pages_.evicted(check.page)) return true;
    found |= right;
    payoff_.audited(right);
    ++counters_.audits;
    counters_.audits_right += right ? 1 : 0;
    return true;
  });
  return found;
}

bool ScoutPolicy::under_audit(uint64_t page) const {
  return std::ranges::find(spot_checks_, page, &SpotCheck::page) != spot_checks_.end();
}

void ScoutPolicy::fetch_guesses() {
  std::erase_if(late_, [this](Guess late) {
    const std::optional<uint64_t> page = pages_.evicted(late.page);
    if (page) guesses_.push_front({*page, late.written});
    return page || pages_.expect_use(late.page, late.written);
  });
  while (!guesses_.empty() && in_flight_ < allowance_.window) {
    const Guess guess = guesses_.front();
    guesses_.pop_front();
    if (!pages_.evicted(guess.page)) {
      pages_.expect_use(guess.page, guess.written);
      continue;
    }
    if (under_audit(guess.page)) continue;
    ++misses_;
    if (payoff_.wants_audit(timers_.now())) {
      settle_audits(std::nullopt);
      spot_checks_.push_back({guess.page, misses_ + horizon()});
    } else if (payoff_.trust() != Trust::none) {
      fetch(guess);
    }
  }
}

void ScoutPolicy::fetch(Guess guess) {
  const bool trusted = payoff_.trust() == Trust::full;
  const auto arrived = [this, asked = timers_.now(), alone = in_flight_++ == 0](bool installed) {
    --in_flight_;
    if (!guesses_.empty() || !late_.empty()) fetch_more_.soon();
    if (!installed) return;
    ++counters_.prefetched;
    ++foreseen_;
    // It had not left the node, so hardly a wait is saved.
    if (asked == timers_.now()) return;
    payoff_.missed(timers_.now());
    payoff_.guess_arrived();
    if (alone) payoff_.timed_fetch(timers_.now() - asked);
  };
  pages_.prefetch(guess.page, trusted ? Urgency::ahead : Urgency::guess, guess.written,
                  lifetime_.guard(arrived));
}

}  // namespace pagelend::ahead

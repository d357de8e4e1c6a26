#include "ahead/scout/split_run.h"

#include <ranges>

namespace pagelend::ahead {
namespace {

using Status = Machine::Status;

/// A step takes up to about 120 µs.
constexpr int64_t kStepFuel = 16000;
constexpr int64_t kMaxBarrenFuel = 500 * kStepFuel;
constexpr int64_t kAstrayFactor = 8;
constexpr uint32_t kMaxGivenUp = 64;
constexpr size_t kBytesForPhantom = 24 << 10;
/// Phantoms' stacks may take as much as the copies, or else this.
constexpr size_t kLeastStackBytes = size_t{1} << 20U;
constexpr size_t kTurnsBetweenLooks = 64;
/// A leader that misses so often without coming to the call has left the loop.
constexpr uint32_t kMaxLeadersMisses = 64;
/// No page comes sooner. After that, looks are this part of the wait apart.
constexpr Duration kLeastWait = 120us;
constexpr int kLookDivisor = 4;
/// A page may have left again before it was seen. The strand then names it once more.
constexpr Duration kLongestWait = 50ms;
/// The node may refuse a page for good. A survey ends if its thread stalls so often meanwhile.
constexpr uint32_t kMostStallsInWait = 256;

}  // namespace

SplitRun::SplitRun(Machine& machine)
    : machine_(machine),
      strands_(std::min(1 + machine.memory().bytes() / kBytesForPhantom, kMaxStrands)) {}

// The first item may be inexact, since the vector registers are unknown.
void SplitRun::start(const Registers& registers, const SplitSites& known) {
  machine_.start(registers, true);
  machine_.watch(0);
  survey_.start(known);
  trail_ = {};
  trail_.set_depth(depth_);
  std::ranges::fill(strands_, Strand{});
  strands_[0].is_live = true;
  running_ = phantoms_ = leaders_misses_ = taken_ = returned_ = failed_ = stalls_in_wait_ = 0;
  phase_ = Phase::surveys;
}

void SplitRun::end() {
  if (std::exchange(phase_, Phase::ended) == Phase::leads) survey_.judge(trail_.was_followed());
}

SplitSites SplitRun::sites() const {
  SplitSites sites{};
  std::ranges::transform(survey_.chosen() | std::views::take(sites.size()), sites.begin(),
                         &ItemCall::site);
  return sites;
}

uint32_t SplitRun::take_followed() {
  return trail_.followed() - std::exchange(taken_, trail_.followed());
}

bool SplitRun::may_lead() const {
  if (phase_ == Phase::surveys) return true;
  return phantoms_ + 1 < usable_ && machine_.memory().has_room() && trail_.may_lead_further();
}

// Turns that have been taken in advance are heard first, so that the next entry has many.
// Otherwise the earliest item goes first, and the leader last.
std::optional<Time> SplitRun::step(Time now) {
  Time next = Time::max();
  Strand* chosen = nullptr;
  for (Strand& strand : std::span(strands_).subspan(may_lead() ? 0 : 1)) {
    if (!strand.is_live) continue;
    if (machine_.memory().has_had_turn(&strand - strands_.data()) &&
        (&strand != strands_.data() || machine_.memory().lacks_turns())) {
      chosen = &strand;
      strand.lacking = 0;
      break;
    }
    next = std::min(next, strand.due);
    if (strand.due <= now && (chosen == nullptr || strand.item <= chosen->item)) chosen = &strand;
  }
  if (chosen == nullptr) return next;
  running_ = chosen - strands_.data();
  if (running_ != 0 && chosen->item <= trail_.reached()) {
    end_strand(running_);
  } else if (chosen->lacking == 0 || has_come(*chosen, now)) {
    run(now);
    ++turns_;
    const bool is_due = turns_ % kTurnsBetweenLooks == 0 || turns_ < kTurnsBetweenLooks;
    if (is_due && phase_ == Phase::leads) fit_stacks();
  }
  return std::nullopt;
}

bool SplitRun::has_come(Strand& strand, Time now) {
  const bool has_come = strand.lacks_line ? machine_.lines().has_come(strand.lacking)
                                          : machine_.memory().has_come(strand.lacking);
  const Duration waited = now - strand.parked_at;
  if (has_come || waited > kLongestWait) return true;
  strand.due = now + waited / kLookDivisor;
  return false;
}

void SplitRun::run(Time now) {
  Strand& strand = strands_[running_];
  strand.lacking = 0;
  machine_.switch_to(running_);
  const Status status = machine_.run(kStepFuel);
  strand.barren += kStepFuel - machine_.fuel();
  if (status == Status::parked || status == Status::returned) {
    usual_barren_ += (strand.barren - usual_barren_) / (strand.barren > usual_barren_ ? 8 : 256);
  }
  if (status == Status::parked) {
    strand.lacking = machine_.memory().lacking();
    strand.parked_at = now;
    strand.due = now + kLeastWait;
    strand.barren = 0;
  }
  if (std::exchange(is_cut_short_, false)) return end_strand(running_);
  // A phantom may have read what the thread was changing, and then must not hold up the others.
  const bool is_astray =
      running_ != 0 && (strand.given_up > kMaxGivenUp ||
                        strand.barren > kAstrayFactor * (usual_barren_ + kStepFuel));
  if (status == Status::stuck || strand.barren > kMaxBarrenFuel || is_astray) {
    end_strand(running_);
    if (running_ != 0) phantom_failed();
    return;
  }
  if (phase_ == Phase::surveys) return survey(status);
  if (status == Status::calls) return lead();
  const bool has_left =
      running_ == 0 && strand.lacking != 0 && ++leaders_misses_ > kMaxLeadersMisses;
  if (status == Status::returned) {
    ++returned_;
    failed_ -= std::min(failed_, 1U);
  }
  if (status == Status::returned || has_left) end_strand(running_);
}

void SplitRun::survey(Status status) {
  const Registers& registers = machine_.registers();
  if (status == Status::returned) {
    machine_.go_on_at(survey_.returned(registers.general[kRax]));
    machine_.watch(0);
  } else if (status == Status::parked) {
    survey_.missed();
    if (survey_.descends()) machine_.watch(0);
    if (survey_.is_hopeless()) phase_ = Phase::found_no_call;
  } else if (status == Status::calls) {
    const uint64_t site = machine_.return_address();
    if (survey_.has_failed(site)) return;
    if (!survey_.calls(site, registers.general[kRsp])) return machine_.catch_call();
    phase_ = Phase::leads;
    turns_ = 0;
    fit_stacks();
    machine_.watch(std::ranges::min(survey_.chosen(), {}, &ItemCall::frame).frame);
    lead();
  }
}

void SplitRun::lead() {
  const auto call = std::ranges::find(survey_.chosen(), machine_.return_address(), &ItemCall::site);
  if (call == survey_.chosen().end()) return machine_.pass_call();
  const uint32_t item = trail_.next_item();
  strands_[0].item = item;
  strands_[0].barren = leaders_misses_ = 0;
  if (item >= trail_.first_worth_running()) {
    const auto phantom = std::ranges::find(strands_, false, &Strand::is_live);
    *phantom = {.is_live = true, .item = item};
    ++phantoms_;
    machine_.split(phantom - strands_.begin());
  }
  machine_.skip_call(call->result);
}

// Each phantom is taken to need as much stack as the strand that has just run.
void SplitRun::fit_stacks() {
  ShadowMemory& memory = machine_.memory();
  const size_t room = std::max(memory.bytes(), kLeastStackBytes);
  const size_t fitting = 1 + room / std::max<size_t>(memory.stack_bytes(running_), 1);
  if (fitting >= usable_) return;
  for (; usable_ > fitting; --usable_) {
    if (strands_[usable_ - 1].is_live) end_strand(usable_ - 1);
  }
  memory.free_stacks_from(usable_);
}

void SplitRun::end_strand(size_t number) {
  strands_[number].is_live = false;
  if (number != 0) {
    --phantoms_;
    machine_.memory().end(number);
  }
  if (phantoms_ == 0 && !strands_[0].is_live) end();
}

// Once the thread has rebuilt its scratch memory, the leader's copies of it fit no longer, and only
// a new survey helps. Phantoms that have never returned may still be of use.
void SplitRun::phantom_failed() {
  if (++failed_ <= most_failed_) return;
  if (returned_ < failed_) most_failed_ *= 4;
  end();
}

bool SplitRun::sighted(Sighting sighting) {
  if (sighting.missing != 0) strands_[running_].lacks_line = sighting.line != 0;
  if (phase_ != Phase::leads || (sighting.written != 0 && sighting.missing == 0)) return true;
  const bool is_named =
      trail_.used(strands_[running_].item, sighting.address, sighting.missing != 0);
  if (is_named && sighting.line != 0) trail_.used_line(strands_[running_].item, sighting.address);
  is_cut_short_ = !is_named && running_ != 0;
  return !is_cut_short_;
}

void SplitRun::stalled(uint64_t address) {
  if (!is_running()) return;
  trail_.stalled(address);
  const uint64_t lacking = strands_[0].lacking;
  stalls_in_wait_ = std::exchange(awaited_, lacking) == lacking ? stalls_in_wait_ + 1 : 0;
  if (phase_ == Phase::surveys && stalls_in_wait_ > kMostStallsInWait)
    phase_ = Phase::found_no_call;
  if (trail_.is_lost()) end();
}

void SplitRun::give_up(uint64_t address) {
  for (Strand& strand : strands_) {
    if (!strand.is_live || strand.lacking / kSmallPageBytes != address / kSmallPageBytes) continue;
    machine_.memory().give_up(address);
    if (std::exchange(strand.due, {}) != Time{}) ++strand.given_up;
  }
}

}  // namespace pagelend::ahead

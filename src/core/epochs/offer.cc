#include "core/epochs/offer.h"

#include <cmath>

namespace pagelend {
namespace {

/// What a lender takes a second at most: 400 MB, a third of a 10 Gb/s link and of a core.
constexpr size_t kIntakePagesASecond = 50'000;
/// After each epoch, this much of the memory that own demand has left is still held back.
constexpr double kHoldBack = 0.5;
/// Own demand is expected to grow for this many more epochs at its present rate.
constexpr double kGrowthEpochs = 2;
constexpr Duration kLeastIdleTime = 10s;
/// A wrong guess about own pages costs a disk read each, so the first guess is small.
constexpr size_t kFirstStep = 8;
/// The memory of a late reuse halves in this many epochs.
constexpr double kReuseHalfLife = 256;

size_t less(size_t pages, size_t taken) { return pages - std::min(pages, taken); }

size_t intake(Pace pace) {
  return kIntakePagesASecond * static_cast<size_t>(pace.epoch / 1ms) / 1000;
}

}  // namespace

Offer::Offer(Context& context, Pace pace, Memory& memory, ResidentSet& resident, Lender& lender,
             bool lend)
    : context_(context),
      pace_(pace),
      memory_(memory),
      resident_(resident),
      lender_(lender),
      lend_(lend),
      reviewed_(context.now()),
      idle_after_(kLeastIdleTime),
      step_(kFirstStep) {}

Summary Offer::review(Age cutoff) {
  const double epochs = 1.0 * (context_.now() - reviewed_) / pace_.epoch;
  reviewed_ = context_.now();
  cutoff_ = cutoff;
  follow_demand(epochs);
  follow_reuse(epochs);
  if (draining_) memory_.drop_hosted(std::min(memory_.hosted(), intake(pace_)));
  set_terms();

  Summary summary{.nodes = 1};
  if (!lend_ || draining_) return summary;
  summary.free = less(memory_.room_to_host(), held_back());
  AgeHistogram held = lender_.ages();
  held += idle_own_pages();
  summary.held = PackedAges::of(held);
  return summary;
}

void Offer::make_room(size_t pages) {
  if (!lend_ || draining_ || held_back() > 0) return;
  const size_t shed = std::min({pages, step_, idle_own_pages().at_least(cutoff_)});
  if (shed == 0) return;
  resident_.shed(shed);
  step_ = std::max(kFirstStep, 2 * shed);
  // Memory that is given up on purpose is not held back.
  own_before_ = less(own_before_, shed);
  foreseen_ = std::max(0.0, foreseen_ - static_cast<double>(shed));
}

void Offer::expect_demand(size_t pages, Duration within) {
  if (context_.now() >= promised_until_) promised_ = 0;
  promised_ = std::max(promised_, memory_.own() + std::min(pages, memory_.limit()));
  promised_until_ = std::max(promised_until_, context_.now() + within);
  set_terms();
}

void Offer::drain(bool draining) {
  draining_ = draining;
  set_terms();
}

void Offer::follow_demand(double epochs) {
  const auto own = static_cast<double>(memory_.own());
  const auto growth = static_cast<double>(less(memory_.own(), own_before_));
  own_before_ = memory_.own();
  const double lingering = own + std::max(0.0, foreseen_ - own) * std::pow(kHoldBack, epochs);
  foreseen_ = std::min(std::max(lingering, own + kGrowthEpochs * growth),
                       static_cast<double>(memory_.limit()));
}

void Offer::follow_reuse(double epochs) {
  const auto fading = idle_after_ * std::exp2(-epochs / kReuseHalfLife);
  idle_after_ = std::max(kLeastIdleTime, std::chrono::duration_cast<Duration>(fading));
  for (Age age = age_of(idle_after_ / 2); age < kAgeBuckets; ++age) {
    if (resident_.reuse().pages.at(age) == reuse_before_.pages.at(age)) continue;
    idle_after_ = std::max(idle_after_, 2 * start_of(age + 1));
    step_ = kFirstStep;
  }
  reuse_before_ = resident_.reuse();
}

size_t Offer::held_back() const {
  const size_t promised = context_.now() < promised_until_ ? promised_ : 0;
  return less(std::max(static_cast<size_t>(foreseen_), promised), memory_.own());
}

AgeHistogram Offer::idle_own_pages() const {
  const AgeHistogram own = resident_.ages();
  AgeHistogram idle;
  size_t left = step_;
  for (Age age = kAgeBuckets - 1; start_of(age) >= idle_after_; --age) {
    idle.pages.at(age) = std::min<uint64_t>(own.pages.at(age), left);
    left -= idle.pages.at(age);
  }
  return idle;
}

// The intake outlasts a late plan, and leaves room for pages that replace those that were freed.
void Offer::set_terms() {
  lender_.set_terms({.intake = lend_ && !draining_ ? 2 * intake(pace_) : 0,
                     .displace_from = cutoff_,
                     .keep_free = held_back()});
  weight_ = std::min(lender_.room(), intake(pace_));
}

}  // namespace pagelend

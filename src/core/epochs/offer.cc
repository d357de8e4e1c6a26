#include "core/epochs/offer.h"

namespace pagelend {
namespace {

/// What a lender takes a second at most: 400 MB, a third of a 10 Gb/s link and of a core.
constexpr size_t kIntakePagesASecond = 50'000;

/// A node with less than this part of its memory to spare is about to evict, or has just done so.
constexpr size_t kLeastSpare = 32;

/// Draining goes in steps that do not hold up the node's faults, and slowly enough for every
/// page to go back to its owner.
constexpr size_t kDrainedAtOnce = Returns::kBurstPages;
constexpr Duration kBetweenDrains = 3ms;

size_t less(size_t pages, size_t taken) { return pages - std::min(pages, taken); }

}  // namespace

Offer::Offer(Timers& timers, Duration epoch, Memory& memory, ResidentSet& resident, Lender& lender,
             bool lend)
    : memory_(memory),
      lender_(lender),
      lend_(lend),
      intake_(kIntakePagesASecond * static_cast<size_t>(epoch / 1ms) / 1000),
      forecast_(timers, epoch, memory, [this] { set_terms(); }),
      idle_(timers, resident),
      drain_(timers, [this] {
        memory_.drop_hosted(std::min(memory_.hosted(), kDrainedAtOnce));
        if (memory_.hosted() > 0) drain_.start_in(kBetweenDrains);
      }) {}

Summary Offer::review(Age cutoff) {
  cutoff_ = cutoff;
  forecast_.review();
  idle_.review();

  set_terms();

  Summary summary{.nodes = 1};
  if (!open()) return summary;
  summary.free = less(memory_.room_to_host(), forecast_.more());
  AgeHistogram held = lender_.ages();
  held += idle_.ages();
  summary.held = PackedAges::of(held);
  return summary;
}

void Offer::make_room(size_t pages) {
  if (open() && forecast_.more() == 0) forecast_.gave_up(idle_.give_up(pages, cutoff_));
}

void Offer::drain(bool draining) {
  draining_ = draining;
  draining ? drain_.soon() : drain_.cancel();
  set_terms();
}

// A node that expects to drop most of its guests does not even exchange them.
bool Offer::open() const {
  const size_t spare = less(memory_.room(), forecast_.more());
  return lend_ && !draining_ &&
         spare >= std::max(memory_.hosted() / 2, memory_.limit() / kLeastSpare);
}

// The intake outlasts a late plan, and leaves room for pages that replace those that were freed.
void Offer::set_terms() {
  lender_.set_terms({.intake = open() ? 2 * intake_ : 0,
                     .displace_from = cutoff_,
                     .keep_free = forecast_.more()});
  weight_ = std::min(less(lender_.room(), memory_.hosted() / kSlack), intake_);
}

}  // namespace pagelend

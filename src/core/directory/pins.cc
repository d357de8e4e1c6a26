#include "core/directory/pins.h"

#include <bit>

namespace pagelend {
namespace {

constexpr int kEpochsBetweenTellings = 4;
/// It outlasts a reboot.
constexpr Duration kPinTerm = 15min;
constexpr Duration kToTell = 20us;
/// A loss is told again and again, ever more seldom, for so many.
constexpr unsigned kReviewsOfALoss = 256;

}  // namespace

Pins::Pins(Context& context, const Homes& homes, Holdings& holdings, Duration epoch)
    : context_(context),
      homes_(homes),
      holdings_(holdings),
      epoch_(epoch),
      telling_(context.timers),
      tell_all_(context.timers, [this] { tell_all(); }),
      review_(context.timers, [this] { review(); }) {
  context.router.on<PinnedSets>([this](const Peer& from, PinnedSets& pinned, Bytes) {
    pinners_[from.address] = {from, std::move(pinned.sets), context_.now() + kPinTerm};
    review();
  });
  context.router.on<PinnedSetShrank>([this](const Peer&, const PinnedSetShrank& news, Bytes) {
    if (std::ranges::count(own_, news.set) != 0) doubted_.insert(news.set);
  });
}

void Pins::set_own(std::vector<SetId> sets) {
  if (sets == own_) return;
  own_ = std::move(sets);
  std::erase_if(doubted_, [this](const SetId& set) { return std::ranges::count(own_, set) == 0; });
  tell_anew();
}

void Pins::tell_anew() {
  tells_until_ = context_.now() + kPinTerm;
  tell_all_.soon();
}

void Pins::members_changed() { doubted_.insert(own_.begin(), own_.end()); }

void Pins::tell_all() {
  for (const Peer& member : homes_.members()) {
    telling_.add(kToTell, [this, member] { context_.router.send(member, PinnedSets{own_}); });
  }
  if (!own_.empty() || context_.now() < tells_until_)
    tell_all_.start_in(kEpochsBetweenTellings * epoch_);
}

void Pins::review() {
  std::erase_if(pinners_, [this](const auto& each) {
    return each.second.sets.empty() || each.second.expires <= context_.now();
  });
  for (const SetId& set : holdings_.take_shrunk()) shrunk_[set] = 0;
  std::set<SetId> shrunk;
  for (auto& [set, reviews] : shrunk_) {
    if (std::has_single_bit(++reviews)) shrunk.insert(set);
  }
  std::erase_if(shrunk_, [](const auto& each) { return each.second == kReviewsOfALoss; });
  std::set<SetId> pinned;
  for (const auto& [address, pinner] : pinners_) {
    for (const SetId& set : pinner.sets) {
      pinned.insert(set);
      if (shrunk.contains(set)) context_.router.send(pinner.peer, PinnedSetShrank{set});
    }
  }
  holdings_.set_pinned(std::move(pinned));
  if (!pinners_.empty()) review_.start_in(epoch_);
}

}  // namespace pagelend

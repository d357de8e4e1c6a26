#include "core/epochs/roster_sync.h"

#include <utility>

namespace pagelend {
namespace {

constexpr int kTries = 6;
constexpr size_t kMaxParts = 64;
static_assert(kMaxParts * RosterPart::kMaxMembers >= Roster::kMaxMembers);

}  // namespace

RosterSync::RosterSync(Context& context, Pace pace, Roster& roster, Arrived arrived)
    : context_(context),
      pace_(pace),
      roster_(roster),
      arrived_(std::move(arrived)),
      retry_(context.timers, [this] { ask(); }) {
  context.router.on<AskRoster>([this](const Peer& from, auto& ask, Bytes) { serve(from, ask); });
  context.router.on<RosterPart>([this](const Peer&, auto& part, Bytes) { receive(part); });
}

void RosterSync::fetch(const Peer& from, uint64_t digest) {
  const bool under_way = retry_.running() && wanted_.roster == digest;
  source_ = from;
  tries_left_ = kTries;
  if (under_way) return;
  wanted_ = {.roster = digest};
  members_.clear();
  doubted_.clear();
  ask();
}

void RosterSync::ask() {
  if (tries_left_-- == 0) return;
  context_.router.send(source_, wanted_);
  retry_.start_in(pace_.patience());
}

void RosterSync::serve(const Peer& from, const AskRoster& ask) {
  if (ask.roster != roster_.digest()) return;
  constexpr size_t kEach = RosterPart::kMaxMembers;
  const std::span<const Peer> all = roster_.members();
  const auto parts = static_cast<uint8_t>((all.size() + kEach - 1) / kEach);
  for (uint8_t index = 0; index < parts; ++index) {
    if ((ask.parts >> index & 1U) != 0) continue;
    const auto some = all.subspan(index * kEach, std::min(kEach, all.size() - index * kEach));
    RosterPart part{ask.roster, index, parts, {some.begin(), some.end()}};
    for (const Peer& member : some) {
      if (roster_.doubted().contains(member.address)) part.doubted.push_back(member.address);
    }
    context_.router.send(from, part);
  }
}

void RosterSync::receive(const RosterPart& part) {
  if (!retry_.running() || part.roster != wanted_.roster || part.part >= kMaxParts) return;
  if ((wanted_.parts >> part.part & 1U) != 0) return;
  wanted_.parts |= uint64_t{1} << part.part;
  members_.insert(members_.end(), part.members.begin(), part.members.end());
  doubted_.insert(part.doubted.begin(), part.doubted.end());
  if (std::popcount(wanted_.parts) < part.parts) return;
  retry_.cancel();
  if (members_.empty() || Roster::digest_of(members_, doubted_) != wanted_.roster) return;
  std::vector<Peer> earlier = roster_.members();
  std::erase_if(earlier,
                [this](const Peer& peer) { return roster_.doubted().contains(peer.address); });
  roster_.replace(std::exchange(members_, {}), std::exchange(doubted_, {}));
  arrived_(earlier);
}

}  // namespace pagelend

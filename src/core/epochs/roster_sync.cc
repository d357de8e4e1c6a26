#include "core/epochs/roster_sync.h"

#include <utility>

namespace pagelend {
namespace {

constexpr int kTries = 12;
constexpr size_t kMaxParts = 64;
static_assert(kMaxParts * kMembersInPart >= Roster::kMaxMembers);

}  // namespace

RosterSync::RosterSync(Context& context, ControlLink& link, Pace pace, Roster& roster,
                       Listener& listener)
    : link_(link),
      pace_(pace),
      roster_(roster),
      listener_(listener),
      retry_(context.timers, [this] { ask(); }) {
  link.on<AskRoster>([this](const Peer& from, auto& ask) { serve(from, ask); });
  link.on<RosterPart>([this](const Peer&, auto& part) { receive(part); });
}

bool RosterSync::catch_up(const Peer& from, const RosterNews& news) {
  if (roster_.digest() != news.digest) roster_.apply(news.change);
  if (roster_.digest() == news.digest) {
    cost_ = 0;
    retry_.cancel();
    return true;
  }
  source_ = from;
  tries_left_ = kTries;
  if (retry_.running() && wanted_.roster == news.digest) return false;
  wanted_ = {.roster = news.digest};
  copy_ = {};
  cost_ = 0;
  const std::vector<RosterSlice> slices = recall(news.outline, roster_);
  for (size_t part = 0; part < slices.size(); ++part) take(part, slices[part]);
  if (install()) return true;
  ask();
  return false;
}

void RosterSync::ask() {
  if (tries_left_-- == 0) return;
  link_.send(source_, wanted_);
  retry_.start_in(pace_.patience() / 2);
}

void RosterSync::serve(const Peer& from, const AskRoster& ask) {
  if (ask.roster != roster_.digest()) return;
  for (size_t part = 0; part < parts_of(roster_); ++part) {
    if ((ask.parts >> part & 1U) != 0) continue;
    link_.send(from, RosterPart{ask.roster, static_cast<uint8_t>(part), slice_of(roster_, part)});
  }
}

void RosterSync::receive(const RosterPart& part) {
  if (!retry_.running() || part.roster != wanted_.roster) return;
  cost_ = std::max<size_t>(cost_, 1) + 1;
  take(part.part, part.slice);
  if (install()) listener_.roster_arrived();
}

void RosterSync::take(size_t part, const RosterSlice& slice) {
  if (part >= kMaxParts || slice.members.empty() || (wanted_.parts >> part & 1U) != 0) return;
  wanted_.parts |= uint64_t{1} << part;
  copy_.members.insert(copy_.members.end(), slice.members.begin(), slice.members.end());
  copy_.doubted.insert(copy_.doubted.end(), slice.doubted.begin(), slice.doubted.end());
}

bool RosterSync::install() {
  if (copy_.members.empty() || Roster::digest_of(copy_.members, copy_.doubted) != wanted_.roster) {
    return false;
  }
  retry_.cancel();
  const std::vector<Peer> trusted = roster_.trusted();
  auto [members, doubted] = std::exchange(copy_, {});
  roster_.replace(std::move(members), std::move(doubted));
  listener_.replaced(trusted);
  return true;
}

RosterNews news_of(const Roster& roster, RosterChange change) {
  RosterNews news{roster.digest()};
  const size_t changes = change.present.size() + change.silent.size();
  if (changes == 0) return news;
  add_outline(news, roster);
  if (changes < RosterNews::kMaxBytes) news.change = std::move(change);
  if (!fits(news)) news.change = {};
  return news;
}

void add_outline(RosterNews& news, const Roster& roster) {
  news.outline = outline_of(roster);
  if (!fits(news)) news.outline = {};
}

bool fits(const RosterNews& news) {
  std::vector<std::byte> bytes;
  encode(news, bytes);
  return bytes.size() <= RosterNews::kMaxBytes;
}

}  // namespace pagelend

#include "core/lender/lender.h"

namespace pagelend {
namespace {

/// An owner that has been away for this much longer than its lease is unlikely to come back soon,
/// so its pages are worth less than others' second copies.
constexpr Duration kForsakenAfter = 1min;

}  // namespace

Lender::Lender(Context& context, Memory& memory, Duration epoch)
    : Guest(memory, Rank::hosted),
      context_(context),
      memory_(memory),
      pages_(context.timers, memory),
      leases_(context, pages_, epoch, [this](const HostedPages::Key& key) { tell_dropped(key); }),
      notices_(context, 1ms) {
  leases_.renewed_by = [this](const Peer& owner, const SetId& set) {
    notices_.flush(owner, set);  // Or the counts would differ.
    if (used_by) used_by(owner);
  };
  Router& router = context.router;
  router.on<FetchPages>([this](const Peer& from, auto& fetch, Bytes) { serve(from, fetch); });
  router.on<FetchLines>([this](const Peer& from, auto& fetch, Bytes) { serve(from, fetch); });
  router.on<PushPages>(
      [this](const Peer& from, auto& push, Bytes pages) { host(from, push, pages); });
  router.on<ReleasePages>([this](const Peer& from, auto& pages, Bytes) { release(from, pages); });
  router.on<ExpectedPages>([this](const Peer& from, auto& pages, Bytes) { compare(from, pages); });
  router.on<AdoptReplicas>([this](const Peer& from, auto& ask, Bytes) { adopt(from, ask); });
  router.on<AskRoom>([this](const Peer& from, auto& ask, Bytes) { grant(from, ask); });
  router.on<Probe>([this](const Peer& from, Probe&, Bytes) {
    context_.router.send(from, Probed{room_to_tell()});
  });
}

void Lender::give_way() {
  if (memory_.surplus_hosted() == 0) return;
  const auto alone = pages_.keep_readers_out();
  leases_.abandon(memory_.surplus_hosted());
  while (memory_.surplus_hosted() > 0 && pages_.size() > 0) drop_oldest();
  if (memory_.surplus_hosted() > 0 && pages_.expected() > 0) give_up_expected();
}

bool Lender::expect(size_t pages) {
  pages_.expect(pages);
  give_way();
  return pages_.expected() == pages;
}

bool Lender::take_over(const HostedPages::Key& key, Bytes page, Age age) {
  if (pages_.contains(key)) return false;
  pages_.put(key, page, age);
  ++counters_.inherited;
  if (sharing_ != nullptr && owner_of(key.set) == nullptr) sharing_->stored(key);
  return true;
}

void Lender::drop_oldest() {
  uint64_t& counter = memory_.surplus_hosted() > 0 ? counters_.reclaimed : counters_.returned;
  const size_t before = pages_.size();
  if (const auto oldest = pages_.oldest()) drop(oldest->first);
  counter += before - pages_.size();
}

void Lender::shed(size_t pages, size_t doomed) {
  const auto alone = pages_.keep_readers_out();
  if (const size_t expected = pages_.expected(); expected > 0) {
    give_up_expected();
    pages -= std::min(pages, expected);
    doomed -= std::min(doomed, expected);
  }
  pages_.wipe_outermost(doomed);
  for (auto key = pages_.outermost(); key && pages-- > 0; key = pages_.outermost()) {
    drop(*key);
    ++counters_.reclaimed;
  }
}

void Lender::set_terms(Terms terms) {
  terms_ = terms;
  // Replicas give way at once, so a mere forecast stops new ones and drops none.
  const size_t keep_free = terms.intake > 0 ? terms.keep_free : memory_.limit();
  replicas_.keep_free(keep_free, std::min(keep_free, terms.latecomers_above));
  displaceable_ = ages().at_least(terms.displace_from);
}

void Lender::send_away(size_t wanted, size_t needed) {
  if (leases_.abandon(std::min(wanted, DroppedPages::kMaxPages)) > 0) wanted = needed = 0;
  if (exit_ != nullptr) return exit_->send_away(wanted, needed);
  for (size_t left = std::min(needed, DroppedPages::kMaxPages); left > 0; --left) drop_oldest();
}

// The news leaves before any answer that lacks the pages. A shared run's new provider announces it.
void Lender::passed(const SetId& set, RunMask pages, const Peer& to) {
  for (const PageIndex index : pages) pages_.erase({set, index});
  counters_.returned += count_of(pages.pages);
  if (const Peer* owner = leases_.owner_of(set)) {
    const MovedPages move{set, pages, context_.self, to};
    context_.router.send(*owner, move);
    past_moves_.add(move);
  } else {
    tell_dropped({set, *pages});
  }
}

RunMask Lender::repeat_moves(const Peer& owner, const SetId& set, RunMask pages) {
  for (MovedPages& move : past_moves_.of(set, pages)) {
    move.pages.pages &= pages.pages;
    context_.router.send(owner, move);
    pages.pages &= ~move.pages.pages;
  }
  return pages;
}

void Lender::compare(const Peer& from, const ExpectedPages& expected) {
  const auto& [set, runs] = expected;
  const Peer* owner = leases_.owner_of(set);
  if (owner == nullptr || *owner != from || runs.size() > ExpectedPages::kMaxRuns) return;
  for (const auto [run, pages] : runs) {
    for (const PageIndex index : repeat_moves(from, set, {run, pages & ~pages_.mask(set, run)}))
      notices_.add(from, set, index);
  }
}

size_t Lender::forsaken() const { return leases_.lapsed(kForsakenAfter); }

void Lender::drop_forsaken() { leases_.abandon(kRunPages, kForsakenAfter); }

// No link carries such pages, so they use none of the intake. Their provider may only be cut off,
// so they leave an eighth of the memory free.
bool Lender::can_inherit() const {
  return sharing_ != nullptr && terms_.intake > 0 && memory_.awaited() == 0 &&
         memory_.room_to_host() >= terms_.keep_free + pages_.size() / 7 + 2 * kRunPages;
}

void Lender::inherit(const HostedPages::Key& key, Bytes page) {
  if (leases_.owner_of(key.set) != nullptr) return;
  if (!pages_.contains(key)) pages_.put(key, page, 0);
  sharing_->stored(key);
}

// Owners draw by room. Showing only a few old pages at a time leads them to free memory first.
size_t Lender::room() const {
  const size_t shown = terms_.slack + std::max(memory_.limit() / 128, AskRoom::kMaxPages);
  return std::min(terms_.intake, spare() + std::min({displaceable_, pages_.size(), shown}));
}

// A full lender says one, because it still takes a page in place of each that is freed.
uint32_t Lender::room_to_tell() const {
  const bool exchanges = terms_.intake > 0 && pages_.size() > 0 &&
                         terms_.keep_free <= memory_.room_to_host() + lapsed();
  return static_cast<uint32_t>(std::max<size_t>(room(), exchanges ? 1 : 0));
}

// Lapsed pages are given the highest age.
AgeHistogram Lender::ages() const {
  AgeHistogram ages = pages_.ages();
  uint64_t left = lapsed();
  for (auto pages = ages.pages.rbegin(); left > 0 && pages != ages.pages.rend(); ++pages) {
    const uint64_t taken = std::min(*pages, left);
    *pages -= taken;
    left -= taken;
  }
  return ages;
}

LenderCounters Lender::counters() const {
  LenderCounters counters = counters_;
  counters.abandoned = leases_.abandoned();
  return counters;
}

// A reader may not have heard yet that the replica is now a hosted page.
std::optional<HostedPages::Encrypted> Lender::fetch_from(HostedPages& store,
                                                         const HostedPages::Key& key) {
  if (const auto page = store.get(key, 1)) return page;
  const auto shared = replicas_.shared_set_of(key.set);
  return shared ? pages_.get({*shared, key.index}, 1) : std::nullopt;
}

void Lender::serve(const Peer& from, const FetchPages& fetch) {
  if (fetch.pages.size() > FetchPages::kMaxPages) return;
  const auto later = [&] { return [this, from, fetch] { serve(from, fetch); }; };
  if (replicas_.defers(fetch.set, fetch.pages, &FetchPages::Page::index, later)) return;
  const bool leased = leases_.owner_of(fetch.set) != nullptr;
  const Peer& owner = fetch.owner.boot ? fetch.owner : from;
  if (leased && !leases_.extend(fetch.set, owner)) return;
  HostedPages& store = store_for(owner, fetch.set);
  if (&store == &pages_) serving_.permit(fetch.set, leases_.owner_of(fetch.set));
  FetchedPages reply{room_to_tell(), static_cast<uint32_t>(store.size(fetch.set))};
  std::array<Bytes, 2 * kMaxPagesInMessage> payload;
  size_t pieces = 0;
  const auto send = [&] {
    context_.router.send(from, reply, std::span(payload).first(std::exchange(pieces, 0)));
    counters_.served += reply.found.size();
    counters_.missed += reply.missing.size();
    reply.found.clear();
    reply.missing.clear();
  };
  for (const auto [ticket, index] : fetch.pages) {
    if (const auto page = fetch_from(store, {fetch.set, index})) {
      reply.found.push_back(ticket);
      for (const Bytes piece : *page) payload.at(pieces++) = piece;
      if (reply.found.size() == kMaxPagesInMessage) send();
    } else if (const Bytes own =
                   sharing_ != nullptr ? sharing_->find_elsewhere({fetch.set, index}) : Bytes{};
               !own.empty()) {
      reply.found.push_back(ticket);
      payload.at(pieces++) = own;
      send();
    } else {
      if (leased) repeat_moves(owner, fetch.set, {index / kRunPages, bit_of(index)});
      reply.missing.push_back(ticket);
      continue;
    }
    if (!leased && sharing_ != nullptr) sharing_->served({fetch.set, index});
  }
  if (!reply.found.empty() || !reply.missing.empty()) send();
}

void Lender::serve(const Peer& from, const FetchLines& fetch) {
  if (fetch.lines.size() > FetchLines::kMaxLines) return;
  const auto later = [&] { return [this, from, fetch] { serve(from, fetch); }; };
  if (replicas_.defers(fetch.set, fetch.lines, &LineName::page, later)) return;
  const bool leased = leases_.owner_of(fetch.set) != nullptr;
  const Peer& owner = fetch.owner.boot ? fetch.owner : from;
  if (leased && !leases_.extend(fetch.set, owner)) return;
  const HostedPages& store = store_for(owner, fetch.set);
  if (&store == &pages_) serving_.permit(fetch.set, leases_.owner_of(fetch.set));
  const LineServer::Answer answer = lines_.answer(store, fetch);
  ++counters_.line_requests;
  counters_.served += answer.sampled.size();
  context_.router.send(from, answer.message, answer.payload);
  for (const PageIndex index : answer.sampled)
    count_use({fetch.set, index}, kPageBytes / kLineBytes);
}

void Lender::count_use(const HostedPages::Key& key, size_t fetches) {
  pages_.get(key, fetches);
  if (sharing_ != nullptr && leases_.owner_of(key.set) == nullptr) sharing_->served(key);
}

// No lease is extended, since its owner may have given it up meanwhile. Renewals keep it.
void Lender::hear_of_serving() {
  const Serving::Report report = serving_.take_report();
  counters_.served += report.pages;
  counters_.line_requests += report.line_requests;
  for (const auto& [set, uses] : report.sets) {
    if (used_by) std::ranges::for_each(uses.users, used_by);
    for (const PageIndex index : uses.pages) count_use({set, index}, 1);
    for (const PageIndex index : uses.sampled) count_use({set, index}, kPageBytes / kLineBytes);
  }
  serving_.set_room(room_to_tell());
}

void Lender::host(const Peer& from, const PushPages& push, Bytes payload) {
  const size_t each = memory_.hosted_page_bytes();
  if (push.pages.size() > kMaxPagesInMessage || payload.size() != push.pages.size() * each) return;
  const Peer& owner = push.owner.empty() ? from : push.owner.front();
  if (push.shared ? owner_of(push.set) != nullptr : !leases_.extend(push.set, owner)) return;
  uint8_t accepted = 0;
  for (size_t i = 0; i < push.pages.size(); ++i) {
    const HostedPages::Key key{push.set, push.pages[i].index};
    // An older version that is still here is of no use, and a shared page is the same for ever.
    const bool is_new = !pages_.contains(key);
    if (is_new && !make_room(push.pages[i].age)) {
      ++counters_.refused;
      continue;
    }
    // What another lender passes on may be older than what the owner has sent.
    if (is_new || owner == from)
      pages_.put(key, payload.subspan(i * each, each), push.pages[i].age);
    if (is_new) past_moves_.forget(key.set, key.index);
    accepted |= static_cast<uint8_t>(1U << i);
    ++counters_.accepted;
    if (push.shared && sharing_ != nullptr) sharing_->stored(key);
  }
  if (used_by) used_by(owner);
  reservations_.used(from, push.pages.size());
  // A notice of a page's earlier life must not arrive after the news of this one.
  notices_.flush(owner, push.set);
  context_.router.send(from, PushedPages{push.ticket, room_to_tell(), accepted});
}

void Lender::adopt(const Peer& owner, const AdoptReplicas& request) {
  const SetId name = Mirror{.id = request.mirror}.name_of(request.set);
  const auto later = [&] { return [this, owner, request] { adopt(owner, request); }; };
  if (replicas_.defers(name, request.pages, std::identity(), later, false)) return;
  AdoptedReplicas reply{
      .moved = {.set = request.set, .pages = {.run = request.pages.run}, .to = context_.self},
      .asked = request.pages.pages,
      .missing = request.pages.pages};
  HostedPages* replicas = replicas_.serve(name);
  if (replicas != nullptr && leases_.extend(request.set, owner)) {
    reply.moved.from = *replicas_.lender_of(name);
    std::vector<std::byte> page;
    for (const PageIndex index : request.pages) {
      if (!replicas->contains({name, index})) continue;
      reply.missing &= ~bit_of(index);
      // One that is here already may be newer.
      if (pages_.contains({request.set, index}) || !make_room(0)) continue;
      replicas->copy({name, index}, page);
      replicas->erase({name, index});
      pages_.put({request.set, index}, page, 0);
      past_moves_.forget(request.set, index);
      reply.moved.pages.pages |= bit_of(index);
    }
  }
  notices_.flush(owner, request.set);
  context_.router.send(owner, reply);
}

void Lender::grant(const Peer& from, const AskRoom& ask) {
  const size_t pages = reservations_.grant(from, std::min<size_t>(ask.pages, AskRoom::kMaxPages),
                                           room() - std::min(room(), terms_.slack), context_.now());
  context_.router.send(from, RoomGranted{ask.ticket, room_to_tell(), static_cast<uint8_t>(pages)});
}

void Lender::release(const Peer& from, const ReleasePages& release) {
  const Peer* owner = leases_.owner_of(release.set);
  if (owner == nullptr || owner->address != from.address) return;
  for (const PageIndex index : release.pages) {
    if (pages_.erase({release.set, index})) ++counters_.released;
  }
}

HostedPages& Lender::store_for(const Peer& user, const SetId& set) {
  if (HostedPages* replicas = replicas_.serve(set)) return *replicas;
  if (used_by) used_by(user);
  return pages_;
}

size_t Lender::spare() const {
  const size_t free = memory_.room_to_host() + lapsed();
  return free - std::min(terms_.keep_free, free);
}

bool Lender::make_room(Age newcomer) {
  const bool is_late = terms_.intake == 0 || spare() == 0;
  if (is_late && memory_.room_to_host() > terms_.latecomers_above) return true;
  if (terms_.intake == 0 || memory_.awaited() > 0) return false;
  if (spare() == 0) {
    const auto oldest = pages_.oldest();
    if (!oldest || oldest->second < terms_.displace_from || pages_.is_pinned(oldest->first)) {
      displaceable_ = 0;
      return false;
    }
    if (oldest->second < newcomer) return false;
    drop(oldest->first, true);
    displaceable_ -= std::min<size_t>(displaceable_, 1);
    ++counters_.displaced;
  } else if (memory_.room_to_host() <= terms_.keep_free) {
    leases_.abandon(1);
  }
  --terms_.intake;
  return true;
}

void Lender::drop(const HostedPages::Key& key, bool outdated) {
  if (orphaning && leases_.owner_of(key.set) != nullptr) {
    orphaning(key);
  } else if (orphaning && !outdated) {
    const uint32_t run = key.index / kRunPages;
    for (const PageIndex index : RunMask{run, pages_.mask(key.set, run)})
      orphaning({key.set, index});
  }
  is_dropping_ = true;
  pages_.erase(key);
  tell_dropped(key);
  is_dropping_ = false;
}

void Lender::tell_dropped(const HostedPages::Key& key) {
  if (const Peer* owner = leases_.owner_of(key.set)) {
    notices_.add(*owner, key.set, key.index);
  } else if (sharing_ != nullptr) {
    sharing_->dropped(key);
  }
}

}  // namespace pagelend

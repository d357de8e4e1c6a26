#include "core/lender/lender.h"

namespace pagelend {

Lender::Lender(Context& context, Memory& memory, Duration epoch)
    : Guest(memory, Rank::hosted),
      context_(context),
      memory_(memory),
      pages_(context.timers, memory),
      leases_(context, pages_, epoch, [this](const HostedPages::Key& key) { tell_dropped(key); }),
      notices_(context, 1ms) {
  Router& router = context.router;
  router.on<FetchPages>([this](const Peer& from, auto& fetch, Bytes) { serve(from, fetch); });
  router.on<FetchLines>([this](const Peer& from, auto& fetch, Bytes) { serve(from, fetch); });
  router.on<PushPages>(
      [this](const Peer& from, auto& push, Bytes pages) { host(from, push, pages); });
  router.on<ReleasePages>([this](const Peer& from, auto& pages, Bytes) { release(from, pages); });
  router.on<AskRoom>([this](const Peer& from, auto& ask, Bytes) { grant(from, ask); });
  router.on<Probe>([this](const Peer& from, Probe&, Bytes) {
    context_.router.send(from, Probed{room_to_tell()});
  });
}

void Lender::give_way() {
  if (memory_.surplus_hosted() == 0) return;
  leases_.abandon(memory_.surplus_hosted());
  const size_t pages = memory_.surplus_hosted();
  const size_t before = pages_.size();
  for (auto oldest = pages_.oldest(); oldest && before - pages_.size() < pages;
       oldest = pages_.oldest()) {
    drop(oldest->first);
  }
  counters_.reclaimed += before - pages_.size();
}

void Lender::shed(size_t pages, size_t doomed) {
  pages_.wipe_outermost(doomed);
  for (auto key = pages_.outermost(); key && pages-- > 0; key = pages_.outermost()) {
    drop(*key);
    ++counters_.reclaimed;
  }
}

void Lender::set_terms(Terms terms) {
  terms_ = terms;
  replicas_.keep_free(terms.intake > 0 ? terms.keep_free : memory_.limit());
  displaceable_ = ages().at_least(terms.displace_from);
}

// The notices follow all the same, in case the pages are lost on their way or not wanted.
void Lender::give_back() {
  if (leases_.abandon(kRunPages) > 0) return;
  ReturnedPages message;
  std::vector<Bytes> payload;
  while (message.pages.size() < std::min(kMaxPagesInMessage, pages_.size())) {
    const auto oldest = pages_.oldest();
    if (!oldest || (!message.pages.empty() && oldest->first.set != message.set)) break;
    const auto& [key, age] = *oldest;
    // Getting a page makes it the youngest, so the next oldest is another, unless all are as young.
    if (std::ranges::count(message.pages, key.index, &PushPages::Page::index) > 0) break;
    const auto page = pages_.get(key);
    if (!page) break;
    message.set = key.set;
    message.pages.push_back({key.index, age});
    payload.insert(payload.end(), page->begin(), page->end());
  }
  if (const Peer* owner = leases_.owner_of(message.set))
    context_.router.send(*owner, message, payload);
  for (const auto& page : message.pages) drop({message.set, page.index});
  counters_.returned += message.pages.size();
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

void Lender::serve(const Peer& from, const FetchPages& fetch) {
  if (fetch.pages.size() > FetchPages::kMaxPages) return;
  const bool leased = leases_.owner_of(fetch.set) != nullptr;
  if (leased && !leases_.extend(fetch.set, from)) return;
  HostedPages& store = store_for(from, fetch.set);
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
    if (const auto page = store.get({fetch.set, index}, 1)) {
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
      reply.missing.push_back(ticket);
      continue;
    }
    if (!leased && sharing_ != nullptr) sharing_->served({fetch.set, index});
  }
  if (!reply.found.empty() || !reply.missing.empty()) send();
}

void Lender::serve(const Peer& from, const FetchLines& fetch) {
  if (fetch.lines.size() > FetchLines::kMaxLines) return;
  const bool leased = leases_.owner_of(fetch.set) != nullptr;
  if (leased && !leases_.extend(fetch.set, from)) return;
  const LineServer::Answer answer = lines_.answer(store_for(from, fetch.set), fetch);
  ++counters_.line_requests;
  context_.router.send(from, answer.message, answer.payload);
  for (const PageIndex index : answer.sampled) {
    pages_.get({fetch.set, index}, kPageBytes / kLineBytes);
    ++counters_.served;
    if (!leased && sharing_ != nullptr) sharing_->served({fetch.set, index});
  }
}

void Lender::host(const Peer& from, const PushPages& push, Bytes payload) {
  const size_t each = memory_.hosted_page_bytes();
  if (push.pages.size() > kMaxPagesInMessage || payload.size() != push.pages.size() * each) return;
  if (push.shared ? leases_.owner_of(push.set) != nullptr : !leases_.extend(push.set, from)) return;
  uint8_t accepted = 0;
  for (size_t i = 0; i < push.pages.size(); ++i) {
    const HostedPages::Key key{push.set, push.pages[i].index};
    // An older version that is still here is of no use, and a shared page is the same for ever.
    if (!pages_.contains(key) && !make_room(push.pages[i].age)) {
      ++counters_.refused;
      continue;
    }
    pages_.put(key, payload.subspan(i * each, each), push.pages[i].age);
    accepted |= static_cast<uint8_t>(1U << i);
    ++counters_.accepted;
    if (push.shared && sharing_ != nullptr) sharing_->stored(key);
  }
  if (used_by) used_by(from);
  reservations_.used(from, push.pages.size());
  // A notice of a page's earlier life must not arrive after the news of this one.
  notices_.flush(from, push.set);
  context_.router.send(from, PushedPages{push.ticket, room_to_tell(), accepted});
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
    drop(oldest->first);
    displaceable_ -= std::min<size_t>(displaceable_, 1);
    ++counters_.displaced;
  } else if (memory_.room_to_host() <= terms_.keep_free) {
    leases_.abandon(1);
  }
  --terms_.intake;
  return true;
}

void Lender::drop(const HostedPages::Key& key) {
  if (orphaning && leases_.owner_of(key.set) != nullptr) orphaning(key);
  pages_.erase(key);
  tell_dropped(key);
}

void Lender::tell_dropped(const HostedPages::Key& key) {
  if (const Peer* owner = leases_.owner_of(key.set)) {
    notices_.add(*owner, key.set, key.index);
  } else if (sharing_ != nullptr) {
    sharing_->dropped(key);
  }
}

}  // namespace pagelend

#include "wire/udp_shard_link.h"

namespace pagelend {
namespace {

/// With so many answers that are not due yet, further ones are left in the kernel.
constexpr size_t kMostHeld = 32;
/// In one call, so that the shard gets to its faults.
constexpr int kMostBatches = 4;
constexpr Duration kLongestBetweenProbes = 1s;
/// More than a cluster has. Those of the past go with the rest.
constexpr size_t kMostLenders = 16384;

Time clock_now() { return std::chrono::steady_clock::now(); }

}  // namespace

// A link always has room for one, so a shard that has lost its core holds up no other.
bool UdpShardLink::has_room(bool is_awaited) const {
  if (const Time closed = room_.closed_until; closed != Time() && clock_now() < closed)
    return false;
  if (open_count_ == most_open_) return false;
  return open_count_ == 0 || room_.in_flight < (is_awaited ? room_.for_faults : room_.ahead);
}

// The question is the time, which its answer repeats.
bool UdpShardLink::is_answering(const Peer& peer) {
  if (lenders_.size() == kMostLenders) lenders_.clear();
  Lender& lender = lenders_[peer];
  if (lender.is_answering) return true;
  if (const Time now = clock_now(); now >= lender.next_probe && peer != owner_) {
    lender.between_probes = std::clamp(2 * lender.between_probes, kPatience, kLongestBetweenProbes);
    lender.next_probe = now + lender.between_probes;
    probes_until_ = now + kPatience;
    socket_.send(Envelope::Kind::who, {peer.address}, std::as_bytes(std::span(&now, 1)));
  }
  return false;
}

void UdpShardLink::move(Ticket ticket, std::vector<Ticket>* list) {
  std::vector<Ticket>* from = std::exchange(requests_.at(ticket).list, list);
  if (from != nullptr) from->erase(std::ranges::find(*from, ticket));
  if (list != nullptr) list->push_back(ticket);
}

bool UdpShardLink::ask(Ticket ticket, const Locator& locator, bool is_awaited) {
  Request& request = requests_.at(ticket);
  PL_CHECK(request.list == nullptr);
  if (!has_room(is_awaited) || !is_answering(locator.lender)) return false;
  request.number = (request.number / kTickets + 1) * kTickets + ticket;
  request.set = locator.name.set;
  request.fetch = {
      .index = locator.name.index, .version = locator.name.version, .lender = locator.lender};
  if (request.cipher != *locator.cipher) request.cipher = *locator.cipher;
  move(ticket, &batch_);
  ++open_count_;
  ++room_.in_flight;
  return true;
}

// Each pass takes the first request and those that can share its message.
void UdpShardLink::flush() {
  while (!batch_.empty()) {
    const Request& first = requests_.at(batch_.front());
    const Time now = clock_now();
    request_.set = first.set;
    request_.pages.clear();
    std::erase_if(batch_, [&](Ticket ticket) {
      Request& request = requests_.at(ticket);
      if (request.fetch.lender != first.fetch.lender || request.set != first.set ||
          request_.pages.size() == FetchPages::kMaxPages) {
        return false;
      }
      request.sent = now;
      request.list = &sent_;
      sent_.push_back(ticket);
      request_.pages.push_back({request.number, request.fetch.index});
      return true;
    });
    header_.clear();
    encode(FetchPages::kType, header_);
    encode(request_, header_);
    socket_.send(Envelope::Kind::fetch, first.fetch.lender, header_);
  }
  socket_.flush();
}

// A request or a probe is late only if its answer was not there when the socket was emptied. So a
// shard that has been kept from running blames no lender.
void UdpShardLink::receive(const Answered& answered) {
  deliver(answered);
  for (int batches = 0; batches < kMostBatches && held_.size() < kMostHeld; ++batches) {
    const Time now = clock_now();
    const bool has_more = socket_.receive([&](const Envelope::Opened& message, Time due) {
      arrived(message, due);
      deliver(answered);
    });
    if (has_more) continue;
    emptied_at_ = now;
    give_up_on_late(now);
    return deliver(answered);
  }
}

void UdpShardLink::arrived(const Envelope::Opened& message, Time due) {
  Bytes header = message.header;
  if (Duration::rep asked = 0; message.kind == Envelope::Kind::me && decode(header, asked)) {
    if (std::max(due, emptied_at_) - Time(Duration(asked)) < kPatience)
      lenders_[message.from].is_answering = true;
    return;
  }
  constexpr size_t kEach = kPageBytes + kTagBytes;
  uint8_t type = 0;
  if (message.kind != Envelope::Kind::message || !decode(header, type) ||
      type != FetchedPages::kType || !decode(header, reply_) ||
      message.payload.size() != reply_.found.size() * kEach ||
      reply_.found.size() > free_pages_.size()) {
    return;
  }
  for (size_t place = 0; const Ticket number : reply_.found) {
    const Bytes encrypted = message.payload.subspan(kEach * place++, kEach);
    Request* request = hold(number, message.from, due, ShardFetch::End::rejected);
    if (request == nullptr) continue;
    request->page = free_pages_.back();
    free_pages_.pop_back();
    const PageName name{request->set, request->fetch.index, request->fetch.version};
    if (request->cipher->decrypt(name, encrypted, *request->page))
      request->fetch.end = ShardFetch::End::found;
  }
  for (const Ticket number : reply_.missing)
    hold(number, message.from, due, ShardFetch::End::missing);
}

UdpShardLink::Request* UdpShardLink::hold(Ticket number, const Peer& from, Time due,
                                          ShardFetch::End end) {
  Request& request = requests_.at(number % kTickets);
  if (request.list != &sent_ || request.number != number || request.fetch.lender != from)
    return nullptr;
  // A real network would not have brought it in time.
  if (due > std::max(request.sent + kPatience, clock_now())) return nullptr;
  Lender& lender = lenders_[from];
  lender.newest_answered = std::max(lender.newest_answered, request.sent);
  lender.between_probes = {};
  request.due = due;
  request.fetch.end = end;
  request.fetch.room = reply_.room;
  request.fetch.hosted = reply_.pages;
  move(number % kTickets, &held_);
  return &request;
}

void UdpShardLink::give_up_on_late(Time now) {
  while (!sent_.empty() && requests_.at(sent_.front()).sent + kPatience <= now) {
    Request& request = requests_.at(sent_.front());
    Lender& lender = lenders_[request.fetch.lender];
    const bool is_overtaken = lender.newest_answered > request.sent;
    request.fetch.end = is_overtaken ? ShardFetch::End::lost : ShardFetch::End::late;
    lender.is_answering &= is_overtaken;
    request.due = now;
    move(sent_.front(), &held_);
  }
}

// A page's memory is given back first, since only `receive` takes any.
void UdpShardLink::deliver(const Answered& answered) {
  while (!held_.empty()) {
    const Ticket ticket =
        std::ranges::min(held_, {}, [this](Ticket each) { return requests_.at(each).due; });
    const Request& request = requests_.at(ticket);
    const Time now = clock_now();
    if (request.due > now) return;
    ShardFetch fetch = request.fetch;
    fetch.round_trip = now - request.sent;
    const Bytes page = fetch.end == ShardFetch::End::found ? Bytes(*request.page) : Bytes();
    forget(ticket);
    answered(ticket, page, fetch);
  }
}

void UdpShardLink::forget(Ticket ticket) {
  Request& request = requests_.at(ticket);
  if (request.list == nullptr) return;
  if (request.page != nullptr) free_pages_.push_back(std::exchange(request.page, nullptr));
  move(ticket, nullptr);
  --open_count_;
  --room_.in_flight;
}

ShardLink::Wait UdpShardLink::wait() const {
  Time until = kNever;
  for (const Ticket ticket : held_) until = std::min(until, requests_.at(ticket).due);
  if (held_.size() >= kMostHeld) return {.until = until};
  if (emptied_at_ < probes_until_) until = std::min(until, probes_until_);
  if (sent_.empty()) return {socket_.descriptor(), until};
  const Time oldest = requests_.at(sent_.front()).sent;
  const Time soonest = oldest + socket_.least_round_trip();
  if (clock_now() < soonest) return {.until = std::min(until, soonest)};
  return {socket_.descriptor(), std::min(until, oldest + kPatience)};
}

}  // namespace pagelend

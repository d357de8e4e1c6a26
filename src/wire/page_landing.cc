#include "wire/page_landing.h"

#include "wire/envelope.h"

namespace pagelend {
namespace {

/// To receive and decrypt a page.
constexpr Duration kCost = 3us;
constexpr Duration kCostOfLine = 200ns;

}  // namespace

bool PageLanding::takes(Duration cost) {
  if (is_closed_ || !workers_.takes(cost, false)) return false;
  if (slots_.empty()) {
    slots_ = std::vector<Slot>(kSlots);
    tickets_.resize(kSlots);
  }
  return true;
}

bool PageLanding::takes_lines(size_t count) {
  return takes(kCost + kCostOfLine * static_cast<int>(count));
}

void PageLanding::expect(Ticket ticket, PageCipher& cipher, const PageName& name) {
  if (!takes(kCost)) return;
  std::erase_if(abandoned_, [](Slot* slot) { return vacate(*slot); });
  Slot& slot = slot_of(ticket);
  if (slot.buffer) return;
  slot.buffer = buffers_.take();
  if (!slot.buffer) return;
  slot.cipher = &cipher;
  slot.name = name;
  slot.state.store({ticket, Stage::expected}, std::memory_order_release);
  tickets_[ticket % kSlots] = ticket;
  ++expected_;
}

Bytes PageLanding::landed(Ticket ticket) {
  if (expected_ == 0 || tickets_[ticket % kSlots] != ticket) return {};
  // A worker's core has those of the same reply.
  for (Ticket next = 0; next < kMaxPagesInMessage; ++next)
    __builtin_prefetch(&slot_of(ticket + next), 1);
  const Slot& slot = slot_of(ticket);
  if (slot.state.load() != State{ticket, Stage::landed}) return {};
  return {slot.buffer.get(), kPageBytes};
}

// The loop does not wait for a worker, which may have lost its core.
void PageLanding::forget(Ticket ticket) {
  if (expected_ == 0 || tickets_[ticket % kSlots] != ticket) return;
  tickets_[ticket % kSlots] = 0;
  --expected_;
  if (!vacate(slot_of(ticket))) abandoned_.push_back(&slot_of(ticket));
}

void PageLanding::settle() {
  for (Slot* slot : std::exchange(abandoned_, {})) {
    while (!vacate(*slot)) std::this_thread::yield();
  }
}

bool PageLanding::vacate(Slot& slot) {
  State state = slot.state.load();
  if (state.stage == Stage::landing || !slot.state.compare_exchange_strong(state, {})) return false;
  slot.buffer.reset();
  return true;
}

MutableBytes PageLanding::unload(MutableBytes datagram) {
  if (datagram.size() < stamp_bytes_) return datagram;
  const auto [labels, payload] = Envelope::labelled(datagram.first(datagram.size() - stamp_bytes_));
  if (payload.empty() || !land(labels, payload)) return datagram;
  std::ranges::copy(datagram.last(stamp_bytes_), payload.begin());
  return datagram.first(datagram.size() - payload.size());
}

bool PageLanding::land(const Labels& tickets, Bytes payload) {
  constexpr size_t kEach = kPageBytes + kTagBytes;
  if (tickets[0] == 0) return lines.land(tickets[1], payload);
  for (const Ticket ticket : tickets) {
    if (ticket == 0) break;
    if (payload.size() < kEach || !land_one(ticket, payload.first(kEach))) return false;
    payload = payload.subspan(kEach);
  }
  return payload.empty();
}

bool PageLanding::land_one(Ticket ticket, Bytes encrypted) {
  Slot& slot = slot_of(ticket);
  if (State state{ticket, Stage::expected};
      !slot.state.compare_exchange_strong(state, {ticket, Stage::landing})) {
    return state == State{ticket, Stage::landed};
  }
  const bool passed = slot.cipher->decrypt(slot.name, encrypted, {slot.buffer.get(), kPageBytes});
  slot.state.store({ticket, passed ? Stage::landed : Stage::expected}, std::memory_order_release);
  return passed;
}

}  // namespace pagelend

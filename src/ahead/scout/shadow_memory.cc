#include "ahead/scout/shadow_memory.h"

#include <algorithm>

#include "ahead/scout/code_buffer.h"

namespace pagelend::ahead {
namespace {

/// A run that does not wait, and a phantom, get only the nearest frames of the stack.
constexpr uint64_t kNearBytes = 12 << 10;
constexpr uint64_t kRedZoneBytes = 128;
/// For how long a page that was present is taken to stay so: if the node pages it, and if not. A
/// load that finds it gone ends its strand.
constexpr Duration kLifeOfLines = 10ms;
constexpr Duration kLifeOfAnswers = 100ms;

}  // namespace

ShadowMemory::ShadowMemory(const JobMemory& job, Runner& runner, MachineState& state, size_t bytes,
                           std::function<void(Sighting)> sighted)
    : job_(job),
      runner_(runner),
      state_(state),
      bytes_(std::min(bytes, kMaxCopies * kLineBytes)),
      sighted_(std::move(sighted)) {
  state_.copies = bytes_ / kLineBytes;
}

// A thread's stack ends at its control block.
void ShadowMemory::start(const Registers& registers, bool waits) {
  const uint64_t first = line_of(registers.general[kRsp] - kRedZoneBytes);
  const uint64_t most = waits ? StackPlaces::kBytesAbove : kNearBytes;
  stacks_.bottom = first - first % kSmallPageBytes - StackPlaces::kBytesBelow;
  stacks_.tops[0] = first + line_of(std::min(most, registers.thread_pointer - first)) + kLineBytes;
  state_.stacks = stacks_;
  state_.waits = waits_ = waits;
  if (waits) state_.given_up.fill(0);
  orders_ = strand_ = 0;
  is_starting_ = true;
  order({Order::Kind::start, first});
}

void ShadowMemory::order(Order order) {
  if (orders_ == state_.orders.size()) enter(false);
  state_.orders[orders_++] = order;
}

void ShadowMemory::forget_if_due() {
  const Time now = Time::clock::now();
  if (now < forgets_lines_at_) return;
  forgets_lines_at_ = now + kLifeOfLines;
  state_.forgets_lines = true;
  if (now < forgets_answers_at_) return;
  forgets_answers_at_ = now + kLifeOfAnswers;
  state_.forgets_answers = true;
}

bool ShadowMemory::enter(bool runs) {
  forget_if_due();
  state_.negated_bias = stacks_.at(strand_, 0);
  state_.stack_bias = -state_.negated_bias;
  state_.watched_offset = state_.watch == UINT64_MAX
                              ? UINT64_MAX
                              : stacks_.at(strand_, std::max(state_.watch, stacks_.bottom));
  state_.runs = runs;
  state_.order_count = std::exchange(orders_, 0);
  state_.orders_begun = state_.sighting_count = state_.result = state_.lacking = 0;
  is_starting_ = false;
  bool has_trapped = false;
  for (uint16_t slot = CodeBuffer::kEnterSlot;;) {
    state_.asked = 0;
    if (!runner_.run(slot)) {
      // The rest of the orders are still to be done.
      has_trapped = state_.forgets_lines = state_.forgets_answers = true;
      state_.runs = false;
      state_.result = state_.lacking = 0;
      if (state_.orders_begun >= state_.order_count) break;
      slot = CodeBuffer::kEnterSlot;
    } else if (state_.asked != 0) {
      state_.answer = job_.is_present(state_.asked) ? 1 : 0;
      slot = state_.asking_slot;
    } else {
      break;
    }
  }
  const size_t count = std::min<size_t>(state_.sighting_count, state_.sightings.size());
  for (const Sighting sighting : std::span(state_.sightings).first(count)) sighted_(sighting);
  return !has_trapped;
}

uint32_t ShadowMemory::result_of(Order order) {
  this->order(order);
  enter(false);
  return state_.result;
}

std::byte* ShadowMemory::access(uint64_t address, size_t size, bool write) {
  if (!is_starting_ && stacks_.has(strand_, address) && stacks_.has(strand_, address + size - 1)) {
    return on_stack(strand_, address);
  }
  const uint32_t offset = result_of({Order::Kind::access, address, size, write ? 1U : 0U});
  return offset != 0 && offset + size <= Span::kEndOfStacks ? runner_.span() + offset : nullptr;
}

bool ShadowMemory::copy(uint64_t to, uint64_t from, size_t size) {
  return result_of({Order::Kind::copy, to, from, size}) != 0;
}

bool ShadowMemory::has_come(uint64_t address) const {
  const uint64_t page = address / kSmallPageBytes;
  if (state_.given_up[page % state_.given_up.size()] == page) return true;
  const Presence presence = runner_.presence().at(address);
  if (presence != Presence::unknown) return presence == Presence::present;
  if (!job_.is_present(address)) return false;
  return state_.forgets_lines = state_.forgets_answers = true;
}

void ShadowMemory::give_up(uint64_t address) {
  const uint64_t page = address / kSmallPageBytes;
  state_.given_up[page % state_.given_up.size()] = page;
}

void ShadowMemory::split(size_t strand, uint64_t stack_pointer, uint64_t top) {
  uint64_t& end = stacks_.tops[strand] = stacks_.bottom;
  if (stacks_.has(0, stack_pointer)) {
    end = std::min(stacks_.tops[0], line_of(stack_pointer + kNearBytes));
    std::copy_n(on_stack(0, stack_pointer), end - stack_pointer, on_stack(strand, stack_pointer));
    std::memcpy(on_stack(strand, stack_pointer), &top, sizeof top);
  }
  state_.stacks.tops[strand] = end;
  order({Order::Kind::split, strand});
}

void ShadowMemory::switch_to(size_t strand) { order({Order::Kind::switch_to, strand_ = strand}); }

bool ShadowMemory::has_room() {
  if (state_.is_crowded != 0 && orders_ > 0) enter(false);
  return state_.is_crowded == 0;
}

}  // namespace pagelend::ahead

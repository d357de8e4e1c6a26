#include "ahead/scout/shadow_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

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
/// The names that a turn has found wait for the others.
constexpr size_t kMostTurnsAtOnce = 12;
constexpr int64_t kFuelInAdvance = 4000;

}  // namespace

ShadowMemory::ShadowMemory(const JobMemory& job, const LineView& lines, Runner& runner,
                           MachineState& state, size_t bytes, std::function<void(Sighting)> sighted)
    : job_(job),
      lines_(lines),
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
  orders_.clear();
  for (Turn& turn : turns_) turn.end();
  turns_[0].is_live = true;
  strand_ = 0;
  is_starting_ = true;
  order({Order::Kind::start, 0, first});
}

void ShadowMemory::order(Order order) {
  if (orders_.size() + kMostTurnsAtOnce == state_.orders.size()) enter();
  orders_.push_back(order);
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

Outcome ShadowMemory::take_turn(int64_t fuel) {
  Turn& turn = turns_[strand_];
  if (!turn.is_untold) {
    const size_t most = orders_.size() + kMostTurnsAtOnce;
    const auto add = [&](size_t strand, uint64_t withheld) {
      turns_[strand].is_parked = turns_[strand].is_offered = false;
      orders_.push_back({Order::Kind::run, strand, fuel - withheld, withheld});
    };
    add(strand_, 0);
    for (size_t other = 0; waits_ && other < kMaxStrands && orders_.size() < most; ++other) {
      const Turn& last = turns_[other];
      if (last.is_offered || (last.is_parked && can_go_on(last)))
        add(other, fuel - std::min(fuel, kFuelInAdvance));
    }
    lacks_turns_ = most - orders_.size() > kMostTurnsAtOnce / 2;
    enter();
  }
  turn.is_untold = false;
  lacking_ = turn.outcome.lacking;
  turn.is_parked = lacking_ != 0 && !turn.sightings.empty();
  for (const Sighting sighting : turn.sightings) sighted_(sighting);
  return turn.outcome;
}

bool ShadowMemory::can_go_on(const Turn& parked) const {
  const uint64_t address = parked.outcome.lacking;
  if (parked.sightings.back().line == 0) return runner_.presence().at(address) == Presence::present;
  const std::byte* line = lines_.is_open() ? lines_.find(address) : nullptr;
  if (line != nullptr) __builtin_prefetch(line + address % lines::kLineBytes);
  return line != nullptr;
}

void ShadowMemory::enter() {
  forget_if_due();
  std::ranges::copy(orders_, state_.orders.begin());
  state_.order_count = orders_.size();
  state_.orders_begun = state_.sighting_count = 0;
  is_starting_ = false;
  for (uint16_t slot = CodeBuffer::kEnterSlot;;) {
    state_.asked = 0;
    if (!runner_.run(slot)) {
      note_trap();
      if (state_.orders_begun >= orders_.size()) break;
      slot = CodeBuffer::kEnterSlot;
    } else if (state_.asked != 0) {
      state_.answer = job_.is_present(state_.asked) ? 1 : 0;
      slot = state_.asking_slot;
    } else {
      break;
    }
  }
  for (size_t i = 0, start = 0; i < orders_.size(); ++i) {
    const size_t told =
        i + 1 < orders_.size() ? state_.orders[i + 1].sightings : state_.sighting_count;
    const size_t end = std::clamp(told, start, state_.sightings.size());
    const std::span seen =
        std::span(state_.sightings).first(end).subspan(std::exchange(start, end));
    if (orders_[i].kind != Order::Kind::run) {
      for (const Sighting sighting : seen) sighted_(sighting);
      continue;
    }
    Turn& turn = turns_[orders_[i].strand];
    turn.outcome = saved(orders_[i].strand).outcome;
    turn.outcome.fuel += static_cast<int64_t>(orders_[i].second);
    turn.sightings.assign(seen.begin(), seen.end());
    turn.is_untold = true;
  }
  orders_.clear();
}

void ShadowMemory::note_trap() {
  state_.forgets_lines = state_.forgets_answers = true;
  state_.vectors = state_.result = state_.lacking = 0;
  const size_t last = state_.orders_begun - 1;
  if (last >= orders_.size() || orders_[last].kind != Order::Kind::run) return;
  SavedStrand& strand = saved(orders_[last].strand);
  strand.exit = {ExitKind::refused};
  strand.registers.rip = state_.registers.rip;
  strand.outcome = {state_.fuel, state_.fuel_at_zeros};
}

std::byte* ShadowMemory::access(uint64_t address, size_t size, bool write) {
  if (!is_starting_ && stacks_.has(strand_, address) && stacks_.has(strand_, address + size - 1)) {
    return on_stack(strand_, address);
  }
  order({Order::Kind::access, strand_, address, size, write ? 1U : 0U});
  enter();
  lacking_ = state_.lacking;
  const uint32_t offset = state_.result;
  return offset != 0 && offset + size <= Span::kEndOfStacks ? runner_.span() + offset : nullptr;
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
  turns_[strand].is_live = true;
  order({Order::Kind::split, strand});
}

void ShadowMemory::end(size_t strand) {
  turns_[strand].end();
  order({Order::Kind::end, strand});
}

size_t ShadowMemory::stack_bytes(size_t strand) const {
  std::array<unsigned char, StackPlaces::kStride / kSmallPageBytes> pages{};
  const uint64_t used =
      strand == 0 ? saved(0).registers.general[kRsp] - stacks_.bottom : UINT64_MAX;
  mincore(on_stack(strand, stacks_.bottom), std::min(used, StackPlaces::kStride), pages.data());
  return kSmallPageBytes * std::ranges::count_if(pages, [](auto page) { return page % 2 == 1; });
}

void ShadowMemory::free_stacks_from(size_t strand) {
  const auto start = static_cast<off_t>(Span::kStartInFile + stacks_.at(strand, stacks_.bottom));
  fallocate(runner_.file(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start,
            off_t{Span::kFileBytes} - start);
}

bool ShadowMemory::has_room() {
  if (state_.is_crowded != 0 && !orders_.empty()) enter();
  return state_.is_crowded == 0;
}

}  // namespace pagelend::ahead

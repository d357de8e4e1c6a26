#include "ahead/runtime/runtime.h"

#include "ahead/runtime/copies.h"
#include "ahead/runtime/heap.h"

namespace pagelend::ahead::runtime {
namespace {

Heap& heap_of(size_t strand) { return in_span<Heap>(Span::kHeaps + strand * sizeof(Heap)); }

// It can be run again after a failure. A run skips the rest of a long one, which the pager's
// read-ahead serves.
bool run_string_operation(Exit exit) {
  auto& general = state().registers.general;
  const uint64_t bytes = exit.size * (exit.operand != 0 ? general[kRcx] : 1);
  const uint64_t most = state().copies * kLineBytes / 8;
  const uint64_t kept = bytes < most ? bytes : most;
  if (exit.kind == ExitKind::copy) {
    if (!copies().copy(general[kRdi], general[kRsi], kept)) return false;
    general[kRsi] += bytes;
  } else {
    uint64_t word = general[kRax];
    for (unsigned bits = exit.size * 8U; bits < 64; bits *= 2) {
      word = word << bits | (word & ((uint64_t{1} << bits) - 1));
    }
    if (!copies().fill(general[kRdi], word, kept)) return false;
  }
  general[kRdi] += bytes;
  if (exit.operand != 0) general[kRcx] = 0;
  return true;
}

bool pass_call() {
  MachineState& now = state();
  const auto site = in_span<uint64_t>(now.registers.general[kRsp] - now.stack_bias);
  if (now.passed_sites[site % now.passed_sites.size()] != site) return false;
  for (const JumpSlot& known : now.jumps[place_of_jump(now.registers.rip)]) {
    now.resume = known.slot;
    if (known.rip == now.registers.rip) return --now.fuel > 0;
  }
  return false;
}

SavedStrand& saved(size_t strand) {
  return in_span<SavedStrand>(Span::kStrands + strand * sizeof(SavedStrand));
}

void begin_turn(size_t strand, int64_t fuel) {
  MachineState& now = state();
  move_bytes(place_of(&now), place_of(&saved(strand)), sizeof(Processor));
  now.vectors = reinterpret_cast<uint64_t>(&saved(strand).vectors);
  now.fuel = fuel;
  now.lacking = now.fuel_at_zeros = 0;
  now.negated_bias = now.stacks.at(strand, 0);
  now.stack_bias = -now.negated_bias;
  now.watched_offset = now.watch == UINT64_MAX         ? UINT64_MAX
                       : now.watch < now.stacks.bottom ? 0
                                                       : now.stacks.at(strand, now.watch);
}

void end_turn() {
  SavedStrand& strand = saved(copies().strand());
  strand.outcome = {state().fuel, state().fuel_at_zeros, state().lacking};
  move_bytes(place_of(&strand), place_of(&state()), sizeof(Processor));
  copies().write_back_joined();
  state().vectors = 0;
}

uint32_t carry_out(const Order& order) {
  if (order.kind != Order::Kind::start) copies().write_back_joined();
  if (order.kind >= Order::Kind::access) copies().switch_to(order.strand);
  switch (order.kind) {
    case Order::Kind::start:
      heap_of(0).start(nullptr);
      copies().start(order.first);
      // The x87 registers stay in the processor, since the runtime never uses them.
      asm volatile("fninit");
      break;
    case Order::Kind::split:
      heap_of(order.strand).start(&heap_of(0));
      copies().split(order.strand);
      break;
    case Order::Kind::end:
      copies().end(order.strand);
      break;
    case Order::Kind::access:
      return copies().access_in_span(order.first, order.second, order.third != 0);
    case Order::Kind::run:
      begin_turn(order.strand, static_cast<int64_t>(order.first));
      break;
  }
  return 0;
}

}  // namespace

bool serve() {
  using enum ExitKind;
  const Exit exit = state().exit;
  if (exit.kind <= write) {
    uint64_t& pointer = state().registers.general[exit.operand];
    const Place place = state().waits && state().patched.place_of(state().registers.rip) != 0
                            ? copies().access_lines(pointer, exit.size, exit.kind == write)
                            : copies().access(pointer, exit.size, exit.kind == write);
    if (place != 0) pointer = place;
    return place != 0;
  }
  if (exit.kind == stand_in) {
    return heap_of(copies().strand()).serve(static_cast<StandIn>(exit.operand), state().registers);
  }
  if (exit.kind == copy || exit.kind == fill) return run_string_operation(exit);
  return exit.kind == none || (exit.kind == call && pass_call());
}

bool obey() {
  if (state().vectors != 0) end_turn();
  if (state().forgets_lines) copies().forget(state().forgets_answers);
  state().forgets_lines = state().forgets_answers = false;
  while (state().orders_begun < state().order_count) {
    Order& order = state().orders[state().orders_begun++];
    order.sightings = state().sighting_count;
    state().result = carry_out(order);
    if (order.kind != Order::Kind::run) continue;
    if (serve()) return true;
    end_turn();
  }
  return false;
}

}  // namespace pagelend::ahead::runtime

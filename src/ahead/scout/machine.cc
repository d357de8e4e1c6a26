#include "ahead/scout/machine.h"

#include <algorithm>

#include "ahead/scout/translator.h"

namespace pagelend::ahead {
namespace {

constexpr int64_t kFuelForExit = 8;
/// A branch that is not linked leaves the runner each time, which takes as long as this much.
constexpr int64_t kFuelForChoice = 200;
constexpr size_t kBlind = 2;
/// The return address of a call that is caught.
constexpr uint64_t kCaught = uint64_t{1} << 62U;

/// See Processor::registers.
uint64_t as_in_ax(uint64_t flags) { return (flags & 0xffU) << 8U | (flags >> 11U & 1U); }

}  // namespace

Machine::Machine(const JobMemory& job, Runner& runner, std::function<void(Sighting)> sighted,
                 size_t data_bytes)
    : job_(job),
      code_(runner),
      state_(code_.state()),
      memory_(job, lines_, runner, state_, data_bytes, std::move(sighted)) {}

// Without the window, the reader may have taken a patch for the program's own code.
bool Machine::set_patched(std::span<const PatchedLoad> loads) {
  const bool are_more = !reader_.patched().empty() && loads.size() >= reader_.patched().size();
  reader_.set_patched(loads, lines_.window());
  state_.patched = {};
  for (const PatchedLoad& load : loads) state_.patched.place_of(load.address) = load.address;
  all_blocks_[kBlind].clear();
  if (are_more && blocks_ != &all_blocks_[kBlind]) return true;
  state_.jumps.fill({});
  running().exit = {ExitKind::refused};
  if (!are_more) forget_code();
  return false;
}

void Machine::set_blind(bool blind) {
  if (std::exchange(blind_, blind) != blind) running().exit = {ExitKind::refused};
}

void Machine::forget_code() {
  code_.clear();
  for (auto& blocks : all_blocks_) blocks.clear();
  detours_.forget();
  for (size_t strand = 0; strand < strands_; ++strand)
    memory_.saved(strand).exit = {ExitKind::refused};
}

void Machine::start(const Registers& registers, bool waits) {
  auto* blocks = &all_blocks_[blind_ ? kBlind : waits ? 1 : 0];
  if (std::exchange(blocks_, blocks) != blocks) state_.jumps.fill({});
  memory_.start(registers, waits);
  running().watch = UINT64_MAX;
  detours_.start_run();
  state_.passed_sites.fill(0);
  fresh_.clear();
  running().registers = registers;
  running().registers.flags = as_in_ax(registers.flags);
  const std::span patched = reader_.patched();
  const auto stub = std::ranges::find(patched, registers.rip, &PatchedLoad::fallback);
  if (stub != patched.end()) running().registers.rip = stub->address;
  running().vectors = {};
  running().exit = {ExitKind::jump};
}

uint64_t Machine::return_address() {
  uint64_t address = 0;
  if (const std::byte* top =
          memory_.access(running().registers.general[kRsp], sizeof address, false)) {
    std::memcpy(&address, top, sizeof address);
  }
  return address;
}

void Machine::skip_call(uint64_t result) {
  running().registers.rip = return_address();
  running().registers.general[kRsp] += sizeof(uint64_t);
  running().registers.general[kRax] = result;
  fresh_.push_back(memory_.strand());
}

void Machine::pass_call() {
  const uint64_t site = return_address();
  state_.passed_sites[site % state_.passed_sites.size()] = site;
}

void Machine::catch_call() {
  if (std::byte* top = memory_.access(running().registers.general[kRsp], sizeof kCaught, true)) {
    std::memcpy(top, &kCaught, sizeof kCaught);
  }
  running().watch = UINT64_MAX;
}

void Machine::split(size_t strand) {
  fresh_.push_back(strand);
  strands_ = std::max(strands_, strand + 1);
  memory_.saved(strand) = running();
  memory_.saved(strand).watch = UINT64_MAX;
  memory_.split(strand, running().registers.general[kRsp], kCaught);
}

void Machine::offer_turns() {
  for (const size_t number : fresh_) {
    SavedStrand& strand = memory_.saved(number);
    const auto block = blocks_->find(strand.registers.rip);
    if (strand.exit.kind != ExitKind::jump || block == blocks_->end() || block->second.slot == 0)
      continue;
    strand.resume = block->second.slot;
    strand.exit = {ExitKind::none};
    memory_.offer_turn(number);
  }
  fresh_.clear();
}

Machine::Status Machine::run(int64_t fuel) {
  offer_turns();
  fuel_ = fuel;
  Status status = memory_.has_had_turn(memory_.strand()) ? Status::running : serve_exit();
  while (status == Status::running) {
    const Outcome outcome = memory_.take_turn(fuel);
    fuel_ -= fuel - outcome.fuel + kFuelForExit;
    if (outcome.fuel_at_zeros != 0) detours_.read_zeros();
    detours_.burned((outcome.fuel_at_zeros != 0 ? outcome.fuel_at_zeros : fuel) - outcome.fuel);
    // A strand that is parked keeps its exit.
    if (running().exit.kind <= ExitKind::none) {
      status = memory_.lacking() != 0 ? Status::parked : Status::stuck;
    } else if (fuel_ <= 0) {
      break;
    } else {
      status = serve_exit();
    }
  }
  if (status != Status::stuck) return status;
  detours_.run_died();
  running().exit = {ExitKind::refused};
  return status;
}

Machine::Status Machine::serve_exit() {
  Registers& registers = running().registers;
  switch (running().exit.kind) {
    case ExitKind::system_call: {
      const std::optional<uint64_t> result = StandIns::pretend(registers);
      registers.general[kRax] = result.value_or(0);
      return result ? go_to_rip() : Status::stuck;
    }
    case ExitKind::call:
      running().exit = {ExitKind::jump};
      return Status::calls;
    case ExitKind::branch:
      return serve_branch();
    case ExitKind::jump:
      return go_to_rip();
    default:
      return running().exit.kind <= ExitKind::none ? Status::running : Status::stuck;
  }
}

Machine::Status Machine::serve_branch() {
  const auto [end, target, other_way] = code_.branch(running().resume);
  running().registers.rip = target;
  const Detours::Choice choice =
      other_way == 0
          ? Detours::Choice::link
          : detours_.choose(mix(running().registers.rip) + other_way, blocks_->contains(other_way));
  if (choice == Detours::Choice::avoid) running().registers.rip = other_way;
  if (choice != Detours::Choice::link) fuel_ -= kFuelForChoice;
  return go_to_rip(choice == Detours::Choice::link);
}

Machine::Status Machine::go_to_rip(bool link) {
  running().exit = {ExitKind::jump};
  if (running().registers.rip == kCaught) return Status::returned;
  if (!code_.has_room()) {
    forget_code();
    link = false;
  }
  Block* block = block_at(running().registers.rip);
  if (block == nullptr) return Status::stuck;
  if (link) {
    code_.link(code_.branch(running().resume).end_of_jump,
               block->offset + CodeBuffer::kLandingBytes);
    code_.publish(CodeBuffer::kPassingSlot, block->offset);
  } else {
    if (block->slot == 0) block->slot = code_.new_slot(block->offset);
    code_.remember_jump(running().registers.rip, block->slot);
  }
  running().resume = link ? CodeBuffer::kPassingSlot : block->slot;
  running().exit = {ExitKind::none};
  return Status::running;
}

// A block that the verifier refuses ends the strand.
Machine::Block* Machine::block_at(uint64_t rip) {
  if (const auto known = blocks_->find(rip); known != blocks_->end()) return &known->second;
  const std::optional<StandIn> call = stand_ins_.call_at(rip);
  std::vector<Instruction> block;
  if (!call) block = reader_.block_at(rip, blind_ || memory_.waits());
  if (!call && block.empty()) return nullptr;
  const auto offset = static_cast<uint32_t>(code_.here());
  code_.landing();
  call ? translate(*call, code_) : translate(block, blind_, code_);
  if (!code_.commit()) {
    code_.landing();
    code_.exit({ExitKind::refused});
    code_.commit();
  }
  return &((*blocks_)[rip] = {offset});
}

}  // namespace pagelend::ahead

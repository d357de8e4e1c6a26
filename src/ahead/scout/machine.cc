#include "ahead/scout/machine.h"

#include <algorithm>
#include <csetjmp>
#include <csignal>

#include "ahead/scout/translator.h"

namespace pagelend::ahead {
namespace {

constexpr int64_t kFuelForCopy = 64;
constexpr int64_t kFuelForExit = 8;
/// The status flags. A run never inherits single-stepping or alignment checks.
constexpr uint64_t kInheritedFlags = 0x8d5;
/// The return address of a call that is caught.
constexpr uint64_t kCaught = uint64_t{1} << 62U;

sigjmp_buf trapped;
volatile sig_atomic_t in_translated_code = 0;

void on_trap(int number) {
  if (in_translated_code != 0) siglongjmp(trapped, 1);
  _exit(128 + number);
}

// Translated code has the program's stack pointer, so handlers need a stack of their own.
void catch_traps() {
  static std::array<std::byte, size_t{64} << 10U> stack;
  const stack_t alternate{.ss_sp = stack.data(), .ss_size = stack.size()};
  must(sigaltstack(&alternate, nullptr), "cannot set a signal stack");
  struct sigaction action{};
  action.sa_handler = on_trap;
  action.sa_flags = SA_ONSTACK | SA_NODEFER;
  for (const int number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP}) {
    must(sigaction(number, &action, nullptr), "cannot handle signal {}", number);
  }
}

}  // namespace

Machine::Machine(const JobMemory& job, std::function<void(Sighting)> sighted, size_t data_bytes)
    : job_(job),
      state_(code_.state()),
      memory_(job, state_.lines, data_bytes,
              [this, sighted = std::move(sighted)](Sighting sighting) {
                if (sighting.written == 0 && sighting.line == 0) state_.fuel -= kFuelForCopy;
                const bool is_made_up = sighting.missing != 0 && memory_.lacking() == 0;
                if (is_made_up) detours_.read_zeros();
                sighted(sighting);
              }) {
  catch_traps();
}

void Machine::set_patched(std::span<const PatchedLoad> loads) {
  patched_.assign(loads.begin(), loads.end());
  forget_code();
  state_.exit = {ExitKind::refused};
}

void Machine::set_blind(bool blind) {
  if (std::exchange(blind_, blind) == blind) return;
  forget_code();
  state_.exit = {ExitKind::refused};
}

void Machine::forget_code() {
  code_.clear();
  blocks_.clear();
  detours_.forget();
  for (Processor& strand : strands_) strand.exit = {ExitKind::refused};
}

void Machine::start(const Registers& registers, bool waits) {
  // Branches that a survey has linked could no longer be avoided.
  if (memory_.waits() && !waits) forget_code();
  memory_.start(registers, waits);
  stand_ins_.clear();
  strand_ = 0;
  state_.watch = UINT64_MAX;
  detours_.start_run();
  state_.registers = registers;
  state_.registers.flags &= kInheritedFlags;
  const auto stub = std::ranges::find(patched_, registers.rip, &PatchedLoad::fallback);
  if (stub != patched_.end()) state_.registers.rip = stub->address;
  state_.vectors = {};
  // The x87 registers stay in the processor between exits, since the scout itself never uses them.
  asm volatile("fninit");
  state_.exit = {ExitKind::jump};
}

uint64_t Machine::return_address() {
  uint64_t address = 0;
  if (const std::byte* top =
          memory_.access(state_.registers.general[kRsp], sizeof address, false)) {
    std::memcpy(&address, top, sizeof address);
  }
  return address;
}

void Machine::skip_call(uint64_t result) {
  state_.registers.rip = return_address();
  state_.registers.general[kRsp] += sizeof(uint64_t);
  state_.registers.general[kRax] = result;
}

void Machine::catch_call() {
  if (std::byte* top = memory_.access(state_.registers.general[kRsp], sizeof kCaught, true)) {
    std::memcpy(top, &kCaught, sizeof kCaught);
  }
  state_.watch = UINT64_MAX;
}

void Machine::split(size_t strand) {
  if (strand >= strands_.size()) strands_.resize(strand + 1);
  strands_[strand] = static_cast<const Processor&>(state_);
  strands_[strand].watch = UINT64_MAX;
  stand_ins_.split(strand);
  memory_.split(strand, state_.registers.general[kRsp], kCaught);
}

void Machine::switch_to(size_t strand) {
  if (strand == strand_) return;
  Processor& running = state_;
  strands_[strand_] = running;
  running = strands_[strand_ = strand];
  memory_.switch_to(strand);
}

Machine::Status Machine::run(int64_t fuel) {
  state_.fuel = fuel;
  if (sigsetjmp(trapped, 0) == 0) {
    if (const Status status = run_unguarded(); status != Status::stuck) return status;
  }
  detours_.run_died();
  in_translated_code = 0;
  state_.exit = {ExitKind::refused};
  return Status::stuck;
}

Machine::Status Machine::run_unguarded() {
  do {
    if (const Status status = serve_exit(); status != Status::running) return status;
    state_.fuel = std::max<int64_t>(state_.fuel - kFuelForExit, 1);
    const int64_t fuel = state_.fuel;
    in_translated_code = 1;
    code_.enter();
    in_translated_code = 0;
    detours_.burned(fuel - state_.fuel);
  } while (state_.fuel > 1);
  return Status::running;
}

// Sets `resume` if the strand is running. One that is parked keeps its exit.
Machine::Status Machine::serve_exit() {
  const Exit exit = state_.exit;
  Registers& registers = state_.registers;
  switch (exit.kind) {
    case ExitKind::read:
    case ExitKind::write: {
      uint64_t& pointer = registers.general[exit.operand];
      const std::byte* copy =
          memory_.waits() && lines_.serves(registers.rip, pointer)
              ? memory_.access_lines(lines_, pointer, exit.size)
              : memory_.access(pointer, exit.size, exit.kind == ExitKind::write);
      if (copy == nullptr) return lacks_memory();
      pointer = reinterpret_cast<uint64_t>(copy);
      return Status::running;
    }
    case ExitKind::copy:
    case ExitKind::fill:
      return run_string_operation() ? go_to_rip() : lacks_memory();
    case ExitKind::stand_in: {
      const std::optional<uint64_t> result =
          stand_ins_.serve(static_cast<StandIns::Call>(exit.operand), strand_, registers);
      if (!result) return lacks_memory();
      skip_call(*result);
      return go_to_rip();
    }
    case ExitKind::system_call: {
      const std::optional<uint64_t> result = StandIns::pretend(registers);
      registers.general[kRax] = result.value_or(0);
      return result ? go_to_rip() : Status::stuck;
    }
    case ExitKind::call:
      registers.rip = state_.value;
      state_.exit = {ExitKind::jump};
      return Status::calls;
    case ExitKind::branch:
      return serve_branch();
    case ExitKind::jump:
      return go_to_rip();
    case ExitKind::refused:
      break;
  }
  return Status::stuck;
}

Machine::Status Machine::lacks_memory() const {
  return memory_.lacking() != 0 ? Status::parked : Status::stuck;
}

Machine::Status Machine::serve_branch() {
  const uint64_t other_way = state_.value;
  const Detours::Choice choice =
      other_way == 0
          ? Detours::Choice::link
          : detours_.choose(mix(state_.registers.rip) + other_way, blocks_.contains(other_way));
  if (choice == Detours::Choice::avoid) state_.registers.rip = other_way;
  return go_to_rip(choice == Detours::Choice::link);
}

Machine::Status Machine::go_to_rip(bool link) {
  state_.exit = {ExitKind::jump};
  if (state_.registers.rip == kCaught) return Status::returned;
  if (!code_.has_room()) {
    forget_code();
    link = false;
  }
  const uint8_t* code = code_for(state_.registers.rip);
  if (code == nullptr) return Status::stuck;
  if (link) {
    code_.link(state_.resume, code);
  } else {
    code_.remember_jump(state_.registers.rip, code);
  }
  state_.resume = reinterpret_cast<uint64_t>(code);
  return Status::running;
}

const uint8_t* Machine::code_for(uint64_t rip) {
  if (const auto known = blocks_.find(rip); known != blocks_.end()) return known->second;
  const uint8_t* code = code_.getCurr();
  if (const std::optional<StandIns::Call> call = stand_ins_.call_at(rip)) {
    code_.exit({ExitKind::stand_in, static_cast<uint8_t>(*call)});
    return blocks_[rip] = code;
  }
  std::vector<Instruction> block = decode_block(job_, rip, patched_);
  if (block.empty()) return nullptr;
  for (Instruction& instruction : block) {
    const auto load = std::ranges::find(patched_, instruction.address, &PatchedLoad::address);
    if (blind_ && load != patched_.end()) instruction.blind = &*load;
  }
  translate(block, code_);
  return blocks_[rip] = code;
}

// It can be run again after a failure. A run skips the rest of a long one, which the pager's
// read-ahead serves.
bool Machine::run_string_operation() {
  auto& general = state_.registers.general;
  const bool repeats = state_.exit.operand != 0;
  const size_t element = state_.exit.size;
  const uint64_t bytes = element * (repeats ? general[kRcx] : 1);
  const uint64_t kept = std::min(bytes, memory_.bytes() / 8);
  if (state_.exit.kind == ExitKind::copy) {
    if (!memory_.copy(general[kRdi], general[kRsi], kept)) return false;
    general[kRsi] += bytes;
  } else {
    std::array<std::byte, kLineBytes> piece;  // NOLINT(*-member-init): it is filled at once.
    std::memcpy(piece.data(), &general[kRax], element);
    for (size_t at = element; at < piece.size(); at *= 2) std::memcpy(&piece[at], piece.data(), at);
    for (uint64_t done = 0; done < kept; done += piece.size()) {
      const size_t size = std::min(kept - done, piece.size());
      std::byte* target = memory_.access(general[kRdi] + done, size, true);
      if (target == nullptr) return false;
      std::copy_n(piece.data(), size, target);
    }
  }
  general[kRdi] += bytes;
  if (repeats) general[kRcx] = 0;
  return true;
}

}  // namespace pagelend::ahead

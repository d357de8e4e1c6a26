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
/// A run skips the rest of a longer `rep movs` or `rep stos`, which the pager's read-ahead serves.
constexpr uint64_t kMaxStringBytes = kScoutDataBytes / 8;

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

Machine::Machine(const JobMemory& job, std::function<void(Sighting)> sighted)
    : job_(job),
      state_(code_.state()),
      memory_(job, state_.lines, [this, sighted = std::move(sighted)](Sighting sighting) {
        if (sighting.written == 0) state_.fuel -= kFuelForCopy;
        if (sighting.missing != 0) detours_.read_zeros();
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
}

void Machine::start(const Registers& registers) {
  memory_.clear();
  allocator_.clear();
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

Machine::Status Machine::run(int64_t fuel) {
  state_.fuel = fuel;
  if (sigsetjmp(trapped, 0) == 0) {
    if (run_unguarded() == Status::running) return Status::running;
  }
  detours_.run_died();
  in_translated_code = 0;
  state_.exit = {ExitKind::refused};
  return Status::stuck;
}

Machine::Status Machine::run_unguarded() {
  do {
    if (!serve_exit()) return Status::stuck;
    state_.fuel = std::max<int64_t>(state_.fuel - kFuelForExit, 1);
    const int64_t fuel = state_.fuel;
    in_translated_code = 1;
    code_.enter();
    in_translated_code = 0;
    detours_.burned(fuel - state_.fuel);
  } while (state_.fuel > 1);
  return Status::running;
}

// Sets `resume`, or returns false if the run cannot go on.
bool Machine::serve_exit() {
  const Exit exit = state_.exit;
  switch (exit.kind) {
    case ExitKind::read:
    case ExitKind::write: {
      uint64_t& pointer = state_.registers.general[exit.operand];
      pointer = reinterpret_cast<uint64_t>(
          memory_.access(pointer, exit.size, exit.kind == ExitKind::write));
      return true;
    }
    case ExitKind::copy:
    case ExitKind::fill:
      run_string_operation();
      return go_to_rip();
    case ExitKind::allocate:
      allocator_.serve(static_cast<Allocator::Call>(exit.operand), state_.registers);
      return go_to_rip();
    case ExitKind::branch:
      return serve_branch();
    case ExitKind::jump:
      return go_to_rip();
    case ExitKind::refused:
      break;
  }
  return false;
}

bool Machine::serve_branch() {
  const uint64_t other_way = state_.value;
  const Detours::Choice choice =
      other_way == 0
          ? Detours::Choice::link
          : detours_.choose(mix(state_.registers.rip) + other_way, blocks_.contains(other_way));
  if (choice == Detours::Choice::avoid) state_.registers.rip = other_way;
  return go_to_rip(choice == Detours::Choice::link);
}

bool Machine::go_to_rip(bool link) {
  if (!code_.has_room()) {
    forget_code();
    link = false;
  }
  const uint8_t* code = code_for(state_.registers.rip);
  if (code == nullptr) return false;
  if (link) {
    code_.link(state_.resume, code);
  } else {
    code_.remember_jump(state_.registers.rip, code);
  }
  state_.resume = reinterpret_cast<uint64_t>(code);
  return true;
}

const uint8_t* Machine::code_for(uint64_t rip) {
  if (const auto known = blocks_.find(rip); known != blocks_.end()) return known->second;
  const uint8_t* code = code_.getCurr();
  if (const std::optional<Allocator::Call> call = allocator_.call_at(rip)) {
    code_.exit({ExitKind::allocate, static_cast<uint8_t>(*call)});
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

void Machine::run_string_operation() {
  auto& general = state_.registers.general;
  const bool copies = state_.exit.kind == ExitKind::copy;
  const size_t element = state_.exit.size;
  const uint64_t bytes = element * (state_.exit.operand != 0 ? std::exchange(general[kRcx], 0) : 1);
  const uint64_t to = std::exchange(general[kRdi], general[kRdi] + bytes);
  const uint64_t kept = std::min(bytes, kMaxStringBytes);
  if (copies) return memory_.copy(to, std::exchange(general[kRsi], general[kRsi] + bytes), kept);

  std::array<std::byte, kLineBytes> piece;  // NOLINT(*-member-init): it is filled at once.
  for (size_t at = 0; at < std::min(kept, piece.size()); at += element) {
    std::memcpy(&piece[at], &general[kRax], element);
  }
  for (uint64_t done = 0; done < kept; done += piece.size()) {
    const size_t size = std::min(kept - done, piece.size());
    std::copy_n(piece.data(), size, memory_.access(to + done, size, true));
  }
}

}  // namespace pagelend::ahead

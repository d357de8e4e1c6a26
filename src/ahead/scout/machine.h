#pragma once

#include <unordered_map>

#include "ahead/scout/block_reader.h"
#include "ahead/scout/code_buffer.h"
#include "ahead/scout/detours.h"
#include "ahead/scout/line_view.h"
#include "ahead/scout/shadow_memory.h"
#include "ahead/scout/stand_ins.h"

namespace pagelend::ahead {

/// Runs copies of one of a job's threads in a runner. They read the job's memory in place, write
/// only to copies of it, and make no system call. Each is a *strand*. A run starts with strand 0,
/// from which others may be split off.
class Machine {
 public:
  enum class Status : uint8_t {
    running,
    stuck,
    parked,    ///< It lacks a page, and tries again when it is next run.
    calls,     ///< It has entered a function from a watched frame.
    returned,  ///< From a call that was caught.
  };

  /// Calls `sighted` as ShadowMemory does, before `run` returns. The runner must have started.
  Machine(const JobMemory& job, Runner& runner, std::function<void(Sighting)> sighted,
          size_t data_bytes = kScoutDataBytes);

  size_t code_bytes() const { return code_.here(); }

  /// Runs do without the `malloc` and the locks of the program or library that is loaded at
  /// `object`, if it has any. Call it before the first run.
  void stand_in_for(uint64_t object) { stand_ins_.replace_in(job_, object); }

  /// Runs take the program's own code in place of these patches. Ends the present run.
  /// False if that ends the present run.
  bool set_patched(std::span<const PatchedLoad> loads);
  /// Whether patched loads read zeros and log their addresses. A change ends the present run.
  void set_blind(bool blind);

  /// Starts afresh. The vector registers are zero. A run that `waits` parks at a missing page, and
  /// another reads zeros there.
  void start(const Registers& registers, bool waits = false);

  /// Runs for `fuel` backward and indirect branches, or up to twice as many. Copying a line counts
  /// as several.
  Status run(int64_t fuel);

  int64_t fuel() const { return fuel_; }

  /// Calls are watched if they leave the stack pointer at this address or above.
  void watch(uint64_t stack_pointer) { running().watch = stack_pointer; }
  /// These are for a strand that has just entered a function.
  uint64_t return_address();
  void skip_call(uint64_t result);
  /// It goes on into the function, and calls from there need not be heard of for the rest of the
  /// run.
  void pass_call();
  /// Nothing is watched until the call has returned.
  void catch_call();
  /// For the first strand. The other makes the call, and is `returned` after it.
  void split(size_t strand);
  /// For one that has `returned`.
  void go_on_at(uint64_t rip) { running().registers.rip = rip; }

  void switch_to(size_t strand) { memory_.switch_to(strand); }

  const Registers& registers() const { return running().registers; }
  const ProbeLog& probes() const { return state_.probes; }
  ShadowMemory& memory() { return memory_; }
  /// In a run that waits, patched loads read absent memory from here, and park for a line.
  LineView& lines() { return lines_; }

 private:
  struct Block {
    /// Of its landing.
    uint32_t offset;
    /// 0 until an indirect branch has gone there.
    uint16_t slot;
  };

  SavedStrand& running() const { return memory_.running(); }
  void forget_code();
  void offer_turns();
  Status serve_exit();
  Status serve_branch();
  Status go_to_rip(bool link = false);
  Block* block_at(uint64_t rip);

  const JobMemory& job_;
  BlockReader reader_{job_};
  CodeBuffer code_;
  MachineState& state_;
  Detours detours_;
  LineView lines_;
  ShadowMemory memory_;
  StandIns stand_ins_;
  /// How many have ever been used.
  size_t strands_ = 1;
  int64_t fuel_ = 0;
  /// Strands that have been split off or have skipped a call, and have not run since.
  std::vector<size_t> fresh_;
  /// For runs that guess, that wait and that are blind.
  std::array<std::unordered_map<uint64_t, Block>, 3> all_blocks_;
  std::unordered_map<uint64_t, Block>* blocks_ = all_blocks_.data();
  bool blind_ = false;
};

}  // namespace pagelend::ahead

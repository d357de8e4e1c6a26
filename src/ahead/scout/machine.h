#pragma once

#include <unordered_map>

#include "ahead/scout/code_buffer.h"
#include "ahead/scout/detours.h"
#include "ahead/scout/line_view.h"
#include "ahead/scout/shadow_memory.h"
#include "ahead/scout/stand_ins.h"

namespace pagelend::ahead {

/// Runs copies of one of a job's threads, on private copies of the job's memory and with no system
/// call. Each is a *strand*. A run starts with strand 0, from which others may be split off. It
/// handles the signals for bad instructions, so a process has only one at a time.
class Machine {
 public:
  enum class Status : uint8_t {
    running,
    stuck,
    parked,    ///< It lacks a page, and tries again when it is next run.
    calls,     ///< It has entered a function from a watched frame.
    returned,  ///< From a call that was caught.
  };

  /// Calls `sighted` for each line of memory that it first uses or writes.
  Machine(const JobMemory& job, std::function<void(Sighting)> sighted,
          size_t data_bytes = kScoutDataBytes);

  /// Runs do without the `malloc` and the locks of the program or library that is loaded at
  /// `image`, if it has any. Call it before the first run.
  void stand_in_for(uint64_t image) { stand_ins_.replace_in(job_, image); }

  /// Runs take the program's own code in place of these patches. Ends the present run.
  void set_patched(std::span<const PatchedLoad> loads);
  /// Whether patched loads read zeros and log their addresses. A change ends the present run.
  void set_blind(bool blind);

  /// Starts afresh. The vector registers are zero. A run that `waits` parks at a missing page, and
  /// another reads zeros there.
  void start(const Registers& registers, bool waits = false);

  /// Runs for `fuel` backward and indirect branches. Copying a line counts as several.
  Status run(int64_t fuel);

  int64_t fuel() const { return state_.fuel; }

  /// Calls are watched if they leave the stack pointer at this address or above.
  void watch(uint64_t stack_pointer) { state_.watch = stack_pointer; }
  /// These are for a strand that has just entered a function.
  uint64_t return_address();
  void skip_call(uint64_t result);
  /// Nothing is watched until the call has returned.
  void catch_call();
  /// For the first strand. The other makes the call, and is `returned` after it.
  void split(size_t strand);
  /// For one that has `returned`.
  void go_on_at(uint64_t rip) { state_.registers.rip = rip; }

  void switch_to(size_t strand);

  const Registers& registers() const { return state_.registers; }
  const ProbeLog& probes() const { return state_.probes; }
  ShadowMemory& memory() { return memory_; }
  /// In a run that waits, patched loads read absent memory from here, and park for a line.
  LineView& lines() { return lines_; }

 private:
  void forget_code();
  Status run_unguarded();
  Status serve_exit();
  Status serve_branch();
  Status go_to_rip(bool link = false);
  Status lacks_memory() const;
  const uint8_t* code_for(uint64_t rip);
  bool run_string_operation();

  const JobMemory& job_;
  CodeBuffer code_;
  MachineState& state_;
  Detours detours_;
  LineView lines_;
  ShadowMemory memory_;
  StandIns stand_ins_{memory_};
  /// Those that are not running.
  std::vector<Processor> strands_ = std::vector<Processor>(1);
  size_t strand_ = 0;
  std::unordered_map<uint64_t, const uint8_t*> blocks_;
  std::vector<PatchedLoad> patched_;
  bool blind_ = false;
};

}  // namespace pagelend::ahead

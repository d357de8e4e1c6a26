#pragma once

#include <unordered_map>

#include "ahead/scout/allocator.h"
#include "ahead/scout/code_buffer.h"
#include "ahead/scout/detours.h"
#include "ahead/scout/shadow_memory.h"

namespace pagelend::ahead {

/// Runs a copy of one of a job's threads, on private copies of the job's memory and with no system
/// call. It handles the signals for bad instructions, so a process has only one at a time.
class Machine {
 public:
  enum class Status : uint8_t { running, stuck };

  /// Calls `sighted` from within `run`, for each line of memory that it first uses or writes.
  Machine(const JobMemory& job, std::function<void(Sighting)> sighted);

  /// Runs do without the `malloc` of the program or library that is loaded at `image`, if it has
  /// one. Call it before the first run.
  void replace_allocator(uint64_t image) { allocator_.replace_in(job_, image); }

  /// Runs take the program's own code in place of these patches. Ends the present run.
  void set_patched(std::span<const PatchedLoad> loads);
  /// Whether patched loads read zeros and log their addresses. A change ends the present run.
  void set_blind(bool blind);

  /// Starts afresh. The vector registers are zero.
  void start(const Registers& registers);

  /// Runs for `fuel` backward and indirect branches. Copying a line counts as several.
  Status run(int64_t fuel);

  const Registers& registers() const { return state_.registers; }
  const ProbeLog& probes() const { return state_.probes; }

 private:
  void forget_code();
  Status run_unguarded();
  bool serve_exit();
  bool serve_branch();
  bool go_to_rip(bool link = false);
  const uint8_t* code_for(uint64_t rip);
  void run_string_operation();

  const JobMemory& job_;
  CodeBuffer code_;
  MachineState& state_;
  Detours detours_;
  ShadowMemory memory_;
  Allocator allocator_{memory_};
  std::unordered_map<uint64_t, const uint8_t*> blocks_;
  std::vector<PatchedLoad> patched_;
  bool blind_ = false;
};

}  // namespace pagelend::ahead

#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "ahead/messages.h"
#include "ahead/scout/machine_state.h"

namespace pagelend::ahead {

/// The probes of a blind run, and how far the daemon and the thread have come through them.
class ProbeTrail {
 public:
  explicit ProbeTrail(const ProbeLog& log) : log_(log) {}

  /// Call it when a run starts from a fault.
  void restart() { passed_ = told_ = log_.count; }

  uint64_t count() const { return log_.count; }
  uint64_t lead() const { return log_.count - passed_; }
  /// The daemon is told no probe that is further ahead of the thread than this.
  void set_limit(uint32_t lead) { limit_ = lead; }
  bool is_at_limit() const { return lead() > limit_; }
  uint64_t untold() const {
    return std::max(std::min(log_.count, passed_ + limit_), told_) - told_;
  }

  /// Fills `into` with probes that the daemon has not been told, and returns how many.
  size_t tell(std::span<Sighting> into);

  /// The thread has faulted at this address. Returns how many more probes it has surely passed, or
  /// nothing if it has left the trail. If it keeps finding that lines have not been asked for, the
  /// node has lost them, and all are told again.
  std::optional<uint32_t> follow(uint64_t address, bool unasked);

 private:
  uint64_t at(uint64_t number) const { return log_.addresses[number % log_.addresses.size()]; }

  const ProbeLog& log_;
  uint64_t passed_ = 0;
  uint64_t told_ = 0;
  uint32_t limit_ = 0;
  /// Stalls in quick succession, for lines that had been named and were not asked for.
  int losses_ = 0;
  bool was_on_trail_ = false;
};

}  // namespace pagelend::ahead

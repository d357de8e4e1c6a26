#pragma once

#include "core/memory/memory.h"

namespace pagelend {

/// Foresees a node's own demand: what it has used lately, is growing into or has been promised.
class Forecast final : private Memory::Watcher {
 public:
  /// `grew` is called when own demand grows or is promised, and told if the forecast rose.
  Forecast(Timers& timers, Duration epoch, Memory& memory, std::function<void(bool rose)> grew);

  /// Call it about once an epoch.
  void review();
  /// How many more pages than now own demand is expected to take.
  size_t more() const;
  /// Those of them that it is growing into right now, or has been promised.
  size_t imminent() const;
  size_t promised() const;

  void promise(size_t pages, Duration within);
  /// Own demand falls by this much on purpose, and is not expected back.
  void gave_up(size_t pages);

 private:
  void demand_grew() override;

  /// Where the growth since the last mark leads in one more epoch. Sets a new mark.
  double extrapolate();

  Timers& timers_;
  Duration epoch_;
  Memory& memory_;
  std::function<void(bool rose)> grew_;
  double foreseen_ = 0;
  Time lingering_since_;
  Time growing_until_{};
  Time vacated_until_{};
  Time marked_;
  size_t own_at_mark_ = 0;
  size_t own_last_seen_ = 0;
  size_t promised_ = 0;
  Time promised_until_;
};

}  // namespace pagelend

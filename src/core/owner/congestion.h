#pragma once

#include <algorithm>
#include <vector>

#include "core/base/timers.h"

namespace pagelend {

/// Bounds the pages that are on their way in one direction, by the network's losses and long
/// queues, and by the site's cap on bandwidth.
///
/// An answer that is overdue may only be late, and its lender may be dead. So a page counts as lost
/// only if its lender answers otherwise, and the page has still not turned up a round later.
class Congestion {
 public:
  explicit Congestion(Timers& timers);

  /// The shortest round trip to any other node, or zero while none is known.
  Duration path{};

  /// Zero lifts the cap.
  void cap(double bits_a_second);
  /// The timer runs soon whenever there is room again. It outlives the object's use.
  void wakes(Timer& timer) { waiters_.push_back(&timer); }

  /// Whether one more page may be sent or asked for.
  bool has_room() { return (in_flight_ + 1 <= limit_ && page_time_ == 0ns) || look_for_room(); }
  /// The same for a page that somebody waits for. Such pages are few, and pass a wide limit.
  bool has_room_for_fault() { return (limit_ >= kWide && page_time_ == 0ns) || has_room(); }
  void sent(size_t pages);
  void finished(size_t pages);

  /// Shards have fetched these pages, and have `in_flight` more on their way.
  void carried(size_t pages, size_t in_flight);
  /// What `has_room` leaves to shards, and `has_room_for_fault`. They have none before `open_at`.
  size_t room() const { return static_cast<size_t>(std::max(limit_ - in_flight_, 0.0)); }
  size_t room_for_faults() const { return limit_ >= kWide ? SIZE_MAX : room(); }
  Time open_at() const;

  /// Pages were answered after `delay` more than the path's shortest round trip.
  void answered(size_t pages, Duration delay);
  /// Of the answers of the last two rounds.
  Duration least_delay() const { return std::min(round_.least_delay, last_round_.least_delay); }
  /// A lender has answered, but not with these pages, or only when it was asked again.
  void missed(size_t pages);
  /// An answer that was missed has come after all.
  void turned_up(size_t pages);

 private:
  static constexpr double kWide = 16;
  static constexpr double kNoLimit = 4096;

  bool look_for_room();
  void wake();
  void end_round();
  void shrink(double in_flight, double floor);

  Timers& timers_;
  double in_flight_ = 0;
  double limit_ = kNoLimit;
  /// Until then losses are blamed on a full queue. Against a bad link, fewer pages would not help.
  Time is_full_until_{};
  size_t slow_rounds_ = 0;
  double lost_share_ = 0;
  Time shrunk_at_{};

  struct Round {
    size_t answered = 0;
    size_t missed = 0;
    double most_in_flight = 0;
    Duration least_delay = Duration::max();
  };
  Round round_;
  Round last_round_;
  Time round_ends_{};

  /// What a page takes at the capped bandwidth, and when those sent so far will have taken it.
  Duration page_time_{};
  Time paid_at_{};
  bool is_awaited_ = false;
  std::vector<Timer*> waiters_;
  Timer reopen_;
};

}  // namespace pagelend

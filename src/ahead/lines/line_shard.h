#pragma once

#include "ahead/lines/line_link.h"

namespace pagelend::pager {

/// Fills one process's cache of lines: with those that its scouts name, and those that its threads
/// ask for in their seats. It fetches a line itself if it has a link and the window knows the
/// page's origin, and hands it to the loop otherwise. One thread makes all its steps, and that may
/// be the loop's.
class LineShard {
 public:
  struct Stepped {
    /// The loop has news that cannot wait.
    bool must_ring = false;
    /// It looks at the seats, so the next step is due within kLookInterval.
    bool is_listening = false;
    ShardLink::Wait link;
  };
  static constexpr Duration kLookInterval = 30us;
  /// After the last use.
  static constexpr Duration kListenFor = 5ms;
  /// A probe often goes on through the next few cells, and a scout that reads zeros cannot tell.
  /// This is how far it is taken to go, unless its line is looked at as it arrives.
  static constexpr uint64_t kReachBytes = 128;

  /// Without `ports` it has no link. The loop makes and destroys it. Throws std::system_error.
  LineShard(std::shared_ptr<lines::SharedWindow> window, ShardPorts* ports)
      : shared_window_(std::move(window)),
        link_(ports != nullptr ? std::make_unique<LineLink>(*ports, desk_, window_) : nullptr) {}

  LineDesk& desk() { return desk_; }
  Stepped step(Time now);

 private:
  using Way = lines::SharedWindow::Way;
  struct Waiter : LineDesk::Wait {
    Way way = 0;
  };
  /// A seat's latest request, and how many before it were close by.
  struct Walk {
    uint64_t address = 0;
    uint32_t steps = 0;
  };

  bool serve_seats();
  void serve(size_t seat);
  bool take_probes();
  lines::SharedWindow::Place place(uint64_t address, Urgency urgency);
  void place_beyond(uint64_t address, Urgency urgency);
  /// Asks for the lines that have been placed since the last call.
  void fetch_fresh();
  void settle();
  void end_waits(Way way, bool is_usable);
  void give_up(const Waiter& waiter);
  void hand_over();

  LineDesk desk_;
  std::shared_ptr<lines::SharedWindow> shared_window_;
  lines::SharedWindow& window_ = *shared_window_;
  std::unique_ptr<LineLink> link_;
  /// At most one for each seat, the oldest first.
  std::vector<Waiter> waiters_;
  std::array<Walk, lines::Seats::kCount> walks_{};
  /// Lines for which the loop has no room yet, and how many it has.
  std::deque<PlacedLine> unhanded_;
  size_t handed_ = 0;
  Time next_sample_;
  Time served_at_;
  /// These are of the present step.
  Time now_;
  bool must_ring_ = false;
  std::vector<LineDesk::Probe> probes_;
  std::vector<PlacedLine> fresh_;
  std::vector<std::optional<lines::SharedWindow::Origin>> origins_;
  std::vector<EndedLine> ended_;
};

}  // namespace pagelend::pager

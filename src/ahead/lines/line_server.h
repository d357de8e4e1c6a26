#pragma once

#include "ahead/job_pages.h"
#include "ahead/lines.h"
#include "ahead/lines/absence_marks.h"
#include "ahead/stubs/miss_history.h"
#include "os/event_loop.h"

namespace pagelend::pager {

/// Fetches lines into one process's window: those that its scouts name, and those that its threads
/// ask for in their seats. Where a line cannot be had, the thread takes the ordinary fault.
class LineServer final : public ahead::JobLines {
 public:
  /// For pages to come in without others' leaving.
  enum class Room : uint8_t { none, some, plenty };
  struct Hooks {
    /// A thread waits for a line.
    std::function<void(pid_t thread, const ahead::Stall&)> stalled;
    /// Its line has come after this long.
    std::function<void(Duration wait)> waited;
    std::function<Room()> room;
    /// Starts bringing in the aligned run of this many pages that has the address. Gives how many
    /// it has asked for, which is none while too many are on their way.
    std::function<size_t(uint64_t address, size_t pages)> prefetch;
  };
  struct Counts {
    uint64_t fetched = 0;
    /// About how many lines were read for the first time, but for those whose page had just missed.
    /// Without lines, each would have been a fault.
    uint64_t used = 0;
    /// Pages that were fetched whole because their lines are much in demand.
    uint64_t promoted = 0;
  };

  /// Throws std::system_error.
  LineServer(EventLoop& loop, Slicer& slicer, const ProcessHandle& process, AddressSpace& space,
             size_t lines, size_t resident_pages, Hooks hooks);
  ~LineServer() override;

  lines::SharedWindow& window() { return window_; }
  AbsenceMarks& marks() { return marks_; }
  /// Those since the last call.
  Counts take_counts();

  /// Looks at the seats, for as long as they are used. Threads take ordinary faults otherwise.
  void listen();
  /// If the thread has just waited in vain for a line near this address, when that began.
  std::optional<Time> take_lost_wait(pid_t thread, uint64_t address);
  /// Frees the seats of threads that may have ended.
  void free_seats();

  size_t want(std::span<const uint64_t> probes) override { return want(probes, false); }
  size_t want_exactly(std::span<const uint64_t> probes) override { return want(probes, true); }
  void dismiss(pid_t thread) override;
  int window_fd() const override { return window_.window_fd(); }
  bool lacks(uint64_t probe) override;
  size_t capacity() const override { return window_.lines(); }

 private:
  using Way = lines::SharedWindow::Way;
  class Receiver;

  /// A line that has just been given its way.
  struct Fresh {
    uint64_t address;
    Way way;
    PageRef page;
  };
  struct Waiter {
    Way way;
    size_t seat;
    pid_t thread;
    uint64_t address;
    Time since;
  };
  /// A seat's latest request, and how many before it were close by.
  struct Walk {
    uint64_t address = 0;
    uint32_t steps = 0;
  };

  size_t want(std::span<const uint64_t> probes, bool is_exact);
  bool may_have_line(uint64_t address) const;
  lines::SharedWindow::Place place(uint64_t address);
  void place_beyond(uint64_t address, uint64_t reach);
  /// Asks for the lines that have been placed since the last call.
  void fetch_fresh(Urgency urgency);
  void send_requests();
  /// These say whether they have asked for the page of a line that is being fetched. The second is
  /// for a line that a thread needs at once.
  bool promotes(uint64_t address, size_t lines);
  bool promotes_missed(uint64_t address);
  bool promote(uint64_t address, size_t pages);
  void poll();
  bool serve_seats();
  void serve(size_t seat);
  void ended(std::span<const LineReceiver::Result> results);
  void fetch_sequels();
  void end_waits(Way way, bool is_usable);
  void give_up(const Waiter& waiter);
  void wake(size_t seat);

  EventLoop& loop_;
  AddressSpace& space_;
  Hooks hooks_;
  std::shared_ptr<lines::SharedWindow> shared_window_;
  lines::SharedWindow& window_ = *shared_window_;
  AbsenceMarks marks_;
  std::shared_ptr<LineReceiver> receiver_;
  /// At most one for each seat, the oldest first. So are those who waited in vain.
  std::vector<Waiter> waiters_;
  std::vector<Waiter> disappointed_;
  std::array<Walk, lines::Seats::kCount> walks_{};
  /// These are used within one call. The requests are all for one set.
  std::vector<Fresh> fresh_;
  std::vector<LineRequest> requests_;
  PageSet* requested_set_ = nullptr;
  std::vector<uint64_t> refused_;
  /// Addresses in the lines into which probes will run on.
  std::vector<uint64_t> sequels_;
  Counts counts_;
  lines::MissHistory history_;
  /// Lines whose pages had only just missed.
  uint64_t repeats_ = 0;
  /// How much more may be fetched by lines before a page is promoted.
  int64_t until_promotion_ = 0;
  Time last_use_;
  Time last_scouted_;
  Timer poll_;
  Timer fetch_sequels_{loop_.timers(), [this] { fetch_sequels(); }};
};

}  // namespace pagelend::pager

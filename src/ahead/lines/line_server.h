#pragma once

#include "ahead/job_pages.h"
#include "ahead/lines.h"
#include "ahead/lines/absence_marks.h"
#include "ahead/lines/line_thread.h"
#include "ahead/stubs/miss_history.h"

namespace pagelend::pager {

/// The loop's side of one process's lines. It passes scouts' probes to the LineShard, fetches what
/// that hands back and notes where it came from, and chooses the pages that come whole. Where a
/// line cannot be had, the thread takes the ordinary fault.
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
  struct Network {
    /// Whether a cache of this size gets a thread.
    bool has_thread_for(size_t lines) const;

    LineClient& client;
    /// Without them the loop does all.
    ShardPorts* ports = nullptr;
    /// The smallest cache gets one too, so that tests reach it.
    bool is_forced = false;
  };
  struct Counts {
    uint64_t fetched = 0;
    /// Those of them that the loop has not seen.
    uint64_t by_thread = 0;
    /// About how many lines were read for the first time, but for those whose page had just missed.
    /// Without lines, each would have been a fault.
    uint64_t used = 0;
    /// Pages that were fetched whole because their lines are much in demand.
    uint64_t promoted = 0;
  };

  /// Throws std::system_error.
  LineServer(EventLoop& loop, Slicer& slicer, const ProcessHandle& process, AddressSpace& space,
             Network network, size_t lines, size_t resident_pages, Hooks hooks);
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
  class Receiver;

  size_t want(std::span<const uint64_t> probes, bool is_exact);
  void step();
  void kick();
  void hear();
  void stalled(const LineDesk::Stall& stall);
  void fetch_handed();
  void send_requests();
  void located(uint64_t address, const Locator& page);
  void end(EndedLine line);
  /// Another process may have brought the whole page, which then only needs mapping.
  bool maps_if_at_hand(PageRef page);
  void promote_by_count(uint64_t address, size_t lines);
  void promote_missed(uint64_t address);
  bool promote(uint64_t address, size_t pages);

  EventLoop& loop_;
  AddressSpace& space_;
  Network network_;
  Hooks hooks_;
  std::shared_ptr<lines::SharedWindow> shared_window_;
  lines::SharedWindow& window_ = *shared_window_;
  AbsenceMarks marks_;
  std::shared_ptr<LineReceiver> receiver_;
  std::shared_ptr<LineShard> shard_;
  LineDesk& desk_ = shard_->desk();
  /// Their numbers, by a hash.
  tsl::robin_map<uint64_t, uint16_t> routes_;
  size_t table_bytes_ = 0;
  /// At most one for each seat.
  std::vector<LineDesk::Wait> lost_waits_;
  /// These are used within one call. The requests are all for one set.
  std::vector<PlacedLine> handed_;
  std::vector<LineRequest> requests_;
  PageSet* requested_set_ = nullptr;
  std::vector<uint64_t> refused_;
  const LineDesk::Wait* stalling_ = nullptr;
  Counts counts_;
  lines::MissHistory history_;
  /// Lines whose pages had only just missed.
  uint64_t repeats_ = 0;
  /// How much more may be fetched by lines before a page is promoted.
  int64_t until_promotion_ = 0;
  uint64_t probes_ = 0;
  Time last_scouted_;
  std::optional<LineThread> thread_;
  /// It makes the shard's steps too, if there is no thread.
  Timer attend_{loop_.timers(), [this] { step(); }};
};

}  // namespace pagelend::pager

#pragma once

#include <memory>
#include <string>

#include "core/owner/backing.h"
#include "core/owner/page_set.h"
#include "restart/kept/estate.h"
#include "store/disk.h"

namespace pagelend {

struct ScratchCounters {
  uint64_t stored_pages = 0;
  /// Slots that somebody refers to.
  uint64_t live_pages = 0;
};

/// The backing store of one job's heap. It gathers dirty pages into large sequential writes, and
/// hands each page to the owner, for lending, once it is on disk. Its file has no name, so nothing
/// is left when it is destroyed or nobody holds it. It takes at most twice the space of its live
/// pages, plus kAllowanceBytes. Core's thread only.
class Scratch {
 public:
  /// Holds one content, which never changes, until its last reference is released.
  using Slot = PageIndex;
  /// Called at most once, from the loop and never from within a call, when a page could not be
  /// written. The job must then be ended. It may destroy the Scratch.
  using Failed = std::function<void(const std::string& reason)>;

  static constexpr uint64_t kAllowanceBytes = uint64_t{64} << 20U;

  /// Touches the disk only when the first page is stored.
  Scratch(Timers& timers, Memory& memory, Disk& disk, SetOpener& opener, Failed failed,
          const kept::Place& place = {});
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  /// Slots need not be released first. Do not destroy it from within a fetch's callback.
  ~Scratch();

  /// `make_room` is asked from the loop whenever the disk is full. If it gives true, the write is
  /// tried again a little later, and otherwise it has failed.
  void on_full(std::function<bool()> make_room);
  /// Before that, and whenever else a write fails, `release_spares` is asked to release the staged
  /// slots that are not needed. If it gives true, the write is tried again without them.
  void on_refusal(std::function<bool()> release_spares);

  /// Takes an evicted dirty page, and gives a slot with one reference. Never waits: the frame stays
  /// charged until it is written, which is what slows a job down to the disk's speed.
  Slot store(Frame frame, Age age);
  /// The same for a copy that may never be needed. It is not lent until it has been evicted.
  Slot store_spare(Frame frame);
  /// Whether the slot's frame still waits to be written.
  bool is_staged(Slot slot) const;
  /// Begins to write those without waiting for more.
  void flush();
  /// For a moment, its writes take their turn with faults. Otherwise they wait for a quiet disk.
  void hurry();
  /// As in Backing, for live slots that are not staged. No other node is asked.
  void read(std::vector<PageRead> slots, std::shared_ptr<const Precedence> precedence,
            Backing::ReadDone done);

  /// For fork.
  void retain(Slot slot);
  /// With the last reference, the slot's pending fetches are answered `superseded`.
  void release(Slot slot);

  /// Fetch slots here, at any time after `store`, and evict them here while they stay clean.
  PageSet& pages();

  const ScratchCounters& counters() const;

  /// One that takes an earlier daemon's over starts without references. Retain those of its slots
  /// that are needed, which it `has`, and then call `finish_inheriting`. It throws
  /// std::runtime_error.
  bool has(Slot slot) const;
  void finish_inheriting();

 private:
  class Store;
  std::unique_ptr<Store> store_;
};

}  // namespace pagelend

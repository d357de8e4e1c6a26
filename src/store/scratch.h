#pragma once

#include <memory>
#include <string>

#include "core/kept/estate.h"
#include "core/owner/backing.h"
#include "core/owner/page_set.h"
#include "store/disk.h"

namespace pagelend {

struct ScratchCounters {
  uint64_t stored_pages = 0;
  /// Slots that somebody refers to.
  uint64_t live_pages = 0;
  /// About how many are in memory because the disk has no room, and whether a quota is why.
  uint64_t waiting_pages = 0;
  bool is_over_quota = false;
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
          const kept::Place& place = {}, Allowance* allowance = nullptr);
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  /// Slots need not be released first. Do not destroy it from within a fetch's callback.
  ~Scratch();

  /// `make_room` is asked from the loop whenever the disk is full, with how long that write has
  /// been failing. If it gives true, the write is tried again a little later.
  void on_full(std::function<bool(Duration waited)> make_room);

  /// Takes an evicted dirty page, and gives a slot with one reference. Never waits: the frame stays
  /// charged until it is written, which is what slows a job down to the disk's speed.
  Slot store(Frame frame, Age age);

  /// For fork.
  void retain(Slot slot);
  /// With the last reference, the slot's pending fetches are answered `superseded`.
  void release(Slot slot);
  uint64_t references(Slot slot) const;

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

#pragma once

#include <deque>
#include <map>

#include "core/base/lifetime.h"
#include "core/memory/resident_set.h"
#include "core/owner/counters.h"

namespace pagelend {

class BulkLoader;

/// Shares a node's disk and memory out among its sets' loaders. Each load is one long read, and
/// takes a buffer: memory that was charged beforehand, in turn with faults, so that neither a fault
/// nor a stream of them can keep a load waiting for it. Each device has turns of its own, and can
/// always get one buffer, so that one which hangs stops no other's loads.
class Refill {
 public:
  /// A long read of this many pages keeps a disk about as busy as a fault does.
  static constexpr size_t kEarnedByFault = 512;

  Refill(Timers& timers, Memory& memory, OwnerCounters& counters, ResidentSet& resident);
  Refill(const Refill&) = delete;
  Refill& operator=(const Refill&) = delete;
  ~Refill() { release(spare_pages_); }

  /// The pages of a buffer, which are a power of two and at least a run.
  PageIndex buffer_pages() const { return buffer_pages_; }

  Time now() const { return timers_.now(); }

  /// Gives the loader turns until it has nothing more to do.
  void wake(BulkLoader& loader);
  void leave(BulkLoader& loader) { std::erase(waiting_, &loader); }

  bool has_buffer(uint64_t device) const;
  /// Takes a buffer. The caller releases its pages, and then calls `end_load`.
  void begin_load(uint64_t device, bool background);
  void release(size_t pages);
  void end_load(uint64_t device, bool background);
  /// Undoes `begin_load`.
  void cancel_load(uint64_t device, bool background);

  /// A page has come from a lender's mirror. Faults find the others there too, so there is no
  /// hurry, and loads in the background keep to a pace that the job hardly notices.
  void loaded_from_memory();
  /// A fault has gone to the disk, which lifts that pace for a while.
  void missed();

  /// The faults that wait for that device, or for any, in sets that are being loaded.
  size_t faults_on_disk(std::optional<uint64_t> device = {}) const;
  /// Whether private pages have lately found no lender, so that reading more would be wasted.
  bool rests() const { return timers_.now() < rest_until_; }
  bool recently_rested() const;
  /// Call it as a load of private pages begins. It rests if many then find no lender.
  void watch_placement() { not_placed_ = counters_.not_placed; }

 private:
  struct Loads {
    size_t all = 0;
    size_t in_background = 0;
  };

  void forget_load(uint64_t device, bool background);
  bool has_turn(const BulkLoader* loader) const;
  void give_turns();
  void review_placement();
  void keep_buffers(size_t wanted);

  Timers& timers_;
  Memory& memory_;
  OwnerCounters& counters_;
  ResidentSet& resident_;
  PageIndex buffer_pages_;
  size_t most_background_loads_;
  size_t most_pages_;
  /// Only the devices that have some.
  std::map<uint64_t, Loads> loads_;
  /// All that it has charged, and the part of that which no load has taken.
  size_t charged_pages_ = 0;
  size_t spare_pages_ = 0;
  size_t awaited_pages_ = 0;
  std::optional<uint64_t> not_placed_;
  Time paced_until_{};
  Time hurried_until_{};
  Duration rest_{};
  Time rest_until_{};
  std::deque<BulkLoader*> waiting_;
  Timer turns_;
  Lifetime lifetime_;
};

}  // namespace pagelend

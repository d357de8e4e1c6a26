#pragma once

#include "heap/paging/compression_choice.h"
#include "heap/paging/late_releases.h"
#include "heap/paging/twins.h"
#include "store/patches.h"

namespace pagelend::pager {

/// A page's place in a set.
struct Stored {
  PageSet& set;
  PageIndex index;
};

/// What a slot in a job's page tables refers to: a page of its scratch, perhaps with a patch. It
/// holds one content for as long as it is referred to.
class Slots {
 public:
  using Slot = Scratch::Slot;

  /// Knows where the job has read files into its heap.
  class Reads {
   public:
    virtual ~Reads() = default;
    /// Whether the pages here had better start in the middle of 8 KB.
    virtual bool starts_pages_halfway(uintptr_t address) const = 0;
    /// The whole page at this address has just got the slot, which is new.
    virtual void stored(uintptr_t address, Slot slot, Bytes page) = 0;
  };

  /// The job may have `limit` pages resident.
  Slots(Timers& timers, size_t limit, Scratch& scratch, Patches& patches, Twins& twins)
      : scratch_(scratch),
        patches_(patches),
        twins_(twins),
        late_(timers, kLateForEachPage * limit, [&patches](Slot slot) { patches.release(slot); }) {}

  Stored stored(Slot slot) { return {patches_, slot}; }
  /// Whether an earlier daemon's slot has been taken over, so that it can be retained.
  bool has(Slot slot) { return patches_.has(slot); }
  void expect(Slot slot) const { patches_.expect(slot); }
  void retain(Slot slot) { patches_.retain(slot); }
  void release(Slot slot) { patches_.release(slot); }
  /// For one of very many.
  void release_later(Slot slot) { late_.add(slot); }
  /// Whether some that no table refers to have still to be released.
  bool is_releasing() const { return !late_.empty() || !twins_.empty(); }
  /// As in Patches.
  bool follow_changes(Slot slot) { return patches_.follow_changes(slot); }

  /// These three give new slots.
  Scratch& scratch() { return scratch_; }
  Patches& patches() { return patches_; }
  Twins& twins() { return twins_; }
  /// It may be null.
  Reads* reads = nullptr;
  CompressionChoice compression;

 private:
  /// So the slots that wait take at most a thousandth of the job's memory.
  static constexpr size_t kLateForEachPage = 2;

  Scratch& scratch_;
  Patches& patches_;
  Twins& twins_;
  LateReleases late_;
};

}  // namespace pagelend::pager

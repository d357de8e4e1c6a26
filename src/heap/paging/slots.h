#pragma once

#include "heap/paging/content.h"
#include "heap/paging/late_releases.h"
#include "heap/paging/twins.h"
#include "store/patches.h"

namespace pagelend::pager {

/// A page's place in a set.
struct Stored {
  PageSet& set;
  PageIndex index;
};

/// What a slot in a job's page tables refers to: a page of its scratch, perhaps with a patch, or,
/// from kFirstImported on, of a file that it has imported. Both kinds hold one content for as long
/// as they are referred to.
class Slots {
 public:
  using Slot = Scratch::Slot;
  static constexpr Slot kFirstImported = Patches::kEndOfSlots;

  /// Looks after the slots from kFirstImported on.
  class OfFiles {
   public:
    virtual ~OfFiles() = default;
    virtual Stored stored(Slot slot) = 0;
    virtual const Content& content_of(Slot slot) = 0;
    virtual bool has(Slot slot) = 0;
    virtual void retain(Slot slot) = 0;
    virtual void release(Slot slot) = 0;
  };

  /// `imports` is null for a job that imports nothing. The job may have `limit` pages resident.
  Slots(Timers& timers, size_t limit, Scratch& scratch, Patches& patches, Twins& twins,
        OfFiles* imports)
      : scratch_(scratch),
        patches_(patches),
        twins_(twins),
        imports_(imports),
        late_(timers, kLateForEachPage * limit, [&patches](Slot slot) { patches.release(slot); }) {}

  Stored stored(Slot slot) {
    return slot < kFirstImported ? Stored{patches_, slot} : imports_->stored(slot);
  }
  /// Null unless it is an import's.
  const Content* content_of(Slot slot) {
    return slot < kFirstImported ? nullptr : &imports_->content_of(slot);
  }
  /// Whether an earlier daemon's slot has been taken over, so that it can be retained.
  bool has(Slot slot) {
    return slot < kFirstImported ? patches_.has(slot) : imports_ != nullptr && imports_->has(slot);
  }
  void expect(Slot slot) const { patches_.expect(slot); }
  void retain(Slot slot) { slot < kFirstImported ? patches_.retain(slot) : imports_->retain(slot); }
  void release(Slot slot) {
    slot < kFirstImported ? patches_.release(slot) : imports_->release(slot);
  }
  /// For one of very many.
  void release_later(Slot slot) { slot < kFirstImported ? late_.add(slot) : release(slot); }
  /// As in Patches.
  bool follow_changes(Slot slot) { return slot < kFirstImported && patches_.follow_changes(slot); }

  /// These three give new slots.
  Scratch& scratch() { return scratch_; }
  Patches& patches() { return patches_; }
  Twins& twins() { return twins_; }

 private:
  /// So the slots that wait take at most a thousandth of the job's memory.
  static constexpr size_t kLateForEachPage = 2;

  Scratch& scratch_;
  Patches& patches_;
  Twins& twins_;
  OfFiles* imports_;
  LateReleases late_;
};

}  // namespace pagelend::pager

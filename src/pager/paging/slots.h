#pragma once

#include <map>

#include "pager/files/import.h"
#include "pager/paging/content.h"
#include "store/patches.h"

namespace pagelend::pager {

/// What a slot in a job's page tables refers to: a page of its scratch, perhaps with a patch, or,
/// from kFirstImported on, of a file that it has imported. Both kinds hold one content for as long
/// as they are referred to.
class Slots {
 public:
  using Slot = Scratch::Slot;

  /// An import and the slot of its page 0. It lasts at least as long as this pointer.
  struct Imported {
    Imported(JobContext& job, const std::shared_ptr<OfferedFile>& file, size_t shift, Slot slot)
        : import(job, file, shift), first(slot), content(pager::content_of(file, shift)) {
      content.first_slot = slot;
    }
    Import import;
    Slot first;
    Content content;
    size_t references = 0;
  };

  Slots(JobContext& job, Timers& timers);

  Stored stored(Slot slot);
  /// Null unless it is an import's.
  const Content* content_of(Slot slot) {
    return slot < kFirstImported ? nullptr : &imported_at(slot).content;
  }
  void retain(Slot slot);
  void release(Slot slot);
  /// As in Patches.
  bool follow_changes(Slot slot) { return slot < kFirstImported && patches_.follow_changes(slot); }
  Patches& patches() { return patches_; }

  /// `file` has been prepared. Null if it cannot be imported.
  std::shared_ptr<Imported> import(const std::shared_ptr<OfferedFile>& file, size_t shift);
  /// Those for which `import` needs no seal and no lease at present.
  std::set<OfferedFile::Id> imported_files(size_t shift) const;
  /// Says in the job's report which of the files that it read would have been worth sealing.
  void note_unsealed();

 private:
  static constexpr Slot kFirstImported = Patches::kEndOfSlots;

  Imported& imported_at(Slot slot) { return *std::prev(imports_.upper_bound(slot))->second; }
  void sweep();

  JobContext& job_;
  Patches patches_;
  std::map<Slot, std::shared_ptr<Imported>> imports_;
  std::set<std::string> unsealed_;
  Timer sweep_;
};

}  // namespace pagelend::pager

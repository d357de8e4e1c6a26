#pragma once

#include <deque>

#include "abi/presence.h"
#include "heap/paging/address_space.h"
#include "os/shared_file.h"

namespace pagelend::pager {

/// Keeps the map from which a process's scouts learn which pages they may read. It is a hint: a
/// runner that faults all the same is interrupted.
class PresenceMarks final : PresenceObserver {
 public:
  /// Throws std::system_error.
  PresenceMarks(Slicer& slicer, AddressSpace& space);
  PresenceMarks(const PresenceMarks&) = delete;
  PresenceMarks& operator=(const PresenceMarks&) = delete;
  ~PresenceMarks() override { space_.residency().presence = nullptr; }

  /// Nobody can write the map through it.
  int fd() const { return file_.get(); }
  /// The page at this address was missing when a runner read it.
  void doubt(uintptr_t address);

 private:
  void mark(Range page, bool is_present) override;
  void review(Range range) override;
  void set(Range range, ahead::Presence presence);
  /// Zero if none is left.
  uint16_t new_leaf();
  void mark_some();

  AddressSpace& space_;
  SharedFile file_;
  ahead::PresenceMap& map_;
  uint16_t leaves_ = 1;
  /// They are wiped when they are used again, so that forgetting a large mapping takes no time.
  std::vector<uint16_t> spare_leaves_;
  std::deque<Range> unreviewed_;
  SlicedTask mark_some_;
};

}  // namespace pagelend::pager

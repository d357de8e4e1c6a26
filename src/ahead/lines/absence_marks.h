#pragma once

#include <deque>

#include "ahead/stubs/shared_window.h"
#include "heap/linux/mapping_lock.h"
#include "heap/paging/address_space.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// Keeps a window's map in step with a process's pages. Marks are cleared at once, since answers
/// depend on that, and are set a little later.
class AbsenceMarks {
 public:
  /// Throws std::system_error.
  AbsenceMarks(Slicer& slicer, const ProcessHandle& process, AddressSpace& space,
               lines::SharedWindow& window);

  /// Call it before the range's content can change. Its lines are gone when this returns.
  void withdraw(Range range) { window_.withdraw(range); }
  /// Some of the range may have become absent.
  void review(Range range);
  /// While it is not, the kernel's mappings may be ahead of our tables, and no line is used.
  void set_current(bool is_current);
  bool is_current() const { return is_current_; }

 private:
  void mark_some();
  void mark(const Area& area);
  void mark(Chunk& chunk, Range part);

  std::shared_ptr<const Fd> pagemap_;
  MappingLock lock_;
  AddressSpace& space_;
  lines::SharedWindow& window_;
  std::deque<Range> unreviewed_;
  bool is_current_ = false;
  SlicedTask mark_some_;
};

}  // namespace pagelend::pager

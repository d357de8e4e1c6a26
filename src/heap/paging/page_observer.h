#pragma once

#include "heap/paging/process_memory.h"

namespace pagelend::pager {

/// Hears when a process's absent pages come and go. Whoever keeps parts of them relies on being
/// told before an absent page's content can change.
class PageObserver {
 public:
  virtual ~PageObserver() = default;

  /// What the range holds is about to be replaced, or copied for a child. The observer may
  /// still give its absent pages other slots, here and in `loading`.
  virtual void changing(Range range) = 0;
  /// The absent page is about to come in, and may be writable from then on. Unless the process
  /// `fetches` it, it is a page of an image that another process has fetched.
  virtual void loading(Range page, bool fetches) = 0;
  /// The page is being made absent. Its entry is final by the end of this turn of the loop.
  virtual void leaving(Range page) = 0;
};

/// Hears which pages may be read without a fault.
class PresenceObserver {
 public:
  virtual ~PresenceObserver() = default;

  /// A page that has been chosen for eviction is not present.
  virtual void mark(Range page, bool is_present) = 0;
  /// The range has been emptied, or has got other pages.
  virtual void review(Range range) = 0;
};

}  // namespace pagelend::pager

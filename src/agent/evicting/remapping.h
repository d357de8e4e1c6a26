#pragma once

// Staging by mremap, for kernels without UFFDIO_MOVE: see job::Remapping. It takes pages of any
// protection, and also those that are pinned, shared or missing, which the check must sort out.
//
// Unlike a move, mremap is not refused while an event is unread. So between the look at a victim
// and its staging, a raw call may unmap it and another thread may get that address. The filter
// rules that out in the arena. Elsewhere such victims stay wherever it is likely, and otherwise the
// job is ended when it has happened.

#include <span>

#include "agent/evicting/page_map.h"

namespace pagelend::agent {

struct Victim;

/// The agent's thread only, except for `take`.
class Remapping {
 public:
  /// `guard` is as in Staging.
  Remapping(int userfaultfd, int guard, const PageMap& page_map);
  /// Comes before each batch. Gives why the process cannot be paged, or null.
  static const char* prepare();

  void begin();
  /// Within a turn. Gives the bytes that it has taken, or a negative errno as a move would.
  long take(Range from, uintptr_t to);
  /// It may have taken other memory than a victim.
  bool has_taken_a_stranger() const { return has_taken_a_stranger_; }
  /// Leaves each `staged` victim writable, under the guard and in a page of its own. False if the
  /// kernel refuses.
  bool sort_out(std::span<Victim> victims, bool trusts_clean) const;
  /// Within a turn, which the node may end. Gives 0 or a negative errno. After -EAGAIN nothing has
  /// changed, nor after -ENOENT, which says that the pages or their place are not in one mapping.
  long put_back(uintptr_t staged, Range place) const;
  void clear() const;

 private:
  /// Gives -EAGAIN while an event is unread, and -ENOENT unless one watched mapping has it all.
  long probe_paged(Range range) const;
  bool is_stranger(Range from, uintptr_t to) const;
  void watch_again(Range place) const;

  int userfaultfd_;
  int guard_;
  const PageMap& page_map_;
  bool spares_kernels_addresses_ = false;
  std::atomic<bool> has_taken_a_stranger_ = false;
};

}  // namespace pagelend::agent

#pragma once

#include <utility>

#include "ahead/stubs/shared_window.h"
#include "heap/paging/address_space.h"

namespace pagelend::pager {

/// Joins a window's lines to the patches of their pages. A line is its page's stored copy with the
/// patch on top, and what the process writes there goes into the patch when the line is dropped.
class LineEdits {
 public:
  LineEdits(AddressSpace& space, lines::SharedWindow& window);

  /// Folds in what an earlier daemon's window still has. Throws std::runtime_error.
  static void inherit(AddressSpace& space, const kept::Estate::Node& earlier_space);

  /// From now on the process may write in lines.
  void begin();
  /// The ticket is for a line of an absent page. Gives the page from which the line must come.
  Stored prepare(lines::SharedWindow::Way way, PageRef page, LineRequest& request);

  /// How many written lines have been dropped since the last call.
  uint64_t take_count() { return std::exchange(folded_, 0); }

 private:
  AddressSpace& space_;
  Patches& patches_;
  lines::SharedWindow& window_;
  uint64_t folded_ = 0;
  kept::Record<kept::LineEdits> record_;
};

}  // namespace pagelend::pager

#pragma once

#include <utility>

#include "lines/shared_window.h"
#include "pager/paging/address_space.h"

namespace pagelend::pager {

/// Joins a window's lines to the patches of their pages. A line is its page's stored copy with the
/// patch on top, and what the process writes there goes into the patch when the line is dropped.
class LineEdits {
 public:
  LineEdits(AddressSpace& space, lines::SharedWindow& window);

  /// The ticket is for a line of an absent page. Gives the page from which the line must come.
  Stored prepare(lines::SharedWindow::Ticket ticket, PageRef page, size_t line);

  /// How many written lines have been dropped since the last call.
  uint64_t take_count() { return std::exchange(folded_, 0); }

 private:
  void fold(uint64_t address, Bytes before, Bytes after);

  AddressSpace& space_;
  Patches& patches_;
  lines::SharedWindow& window_;
  uint64_t folded_ = 0;
};

}  // namespace pagelend::pager

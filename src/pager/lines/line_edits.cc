#include "pager/lines/line_edits.h"

#include "core/base/check.h"
#include "pager/lines/absence_marks.h"

namespace pagelend::pager {
namespace {

static_assert(kBlockBytes == lines::SharedWindow::kPresetBytes);
static_assert(lines::Edit::kOfLine <= Patches::kMaxAmendedInLine);

bool is_in_scratch(PageRef page) {
  return page->source == Page::Source::scratch && page->slot < Slots::kFirstImported;
}

}  // namespace

LineEdits::LineEdits(AddressSpace& space, lines::SharedWindow& window)
    : space_(space), patches_(space.slots().patches()), window_(window) {
  window.edited = std::bind_front(&LineEdits::fold, this);
}

// The patch is read now, since it may be written out, and so change its base, before the line
// comes.
Stored LineEdits::prepare(lines::SharedWindow::Ticket ticket, PageRef page, size_t line) {
  if (!is_in_scratch(page)) return space_.stored(page);
  const Patches::Line parts = patches_.line_of(page->slot, line);
  window_.preset(ticket, parts.blocks, parts.bytes);
  if (parts.may_amend && !page.is_read_only()) window_.open_edits(ticket);
  return {patches_, parts.base};
}

// A page's lines are dropped before its entry changes, so it is still as `prepare` found it. The
// entry is right at every instant, for the sake of a daemon that takes over.
void LineEdits::fold(uint64_t address, Bytes before, Bytes after) {
  const PageRef page = space_.table().find(address);
  PL_CHECK(page && is_stored_only(page) && is_in_scratch(page));
  const Patches::Slot old = page->slot;
  page->slot = patches_.amend(old, address - page.origin(), before, after);
  patches_.release(old);
  ++folded_;
}

}  // namespace pagelend::pager

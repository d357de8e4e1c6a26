#include "ahead/lines/line_edits.h"

#include <bit>

#include "ahead/lines/absence_marks.h"
#include "core/base/check.h"

namespace pagelend::pager {
namespace {

static_assert(kWordBytes == LineRequest::kPartBytes);
static_assert(lines::Edit::kOfLine <= Patches::kMaxAmendedInLine);

bool is_in_scratch(PageRef page) { return page->source == Page::Source::scratch; }

bool fold(AddressSpace& space, uint64_t address, Bytes before, Bytes after) {
  const PageRef page = space.table().find(address);
  if (!page || !is_stored_only(page) || !is_in_scratch(page) || page.is_read_only()) return false;
  const auto amended =
      space.slots().patches().amend(page->slot, address - page.origin(), before, after);
  if (amended) space.replace_slot(page, *amended);
  return amended.has_value();
}

}  // namespace

LineEdits::LineEdits(AddressSpace& space, lines::SharedWindow& window)
    : space_(space), patches_(space.slots().patches()), window_(window) {
  // A page's lines are dropped before its entry changes, so it is still as `prepare` found it.
  window.edited = [this](uint64_t address, Bytes before, Bytes after) {
    const bool is_folded = fold(space_, address, before, after);
    PL_CHECK(is_folded);
    ++folded_;
  };
}

void LineEdits::inherit(AddressSpace& space, const kept::Estate::Node& earlier_space) {
  const auto edited = [&](uint64_t address, Bytes before, Bytes after) {
    if (!fold(space, address, before, after)) throw std::runtime_error("its lines are damaged");
  };
  for (const auto& found : earlier_space.all<kept::LineEdits>()) {
    const auto [window, seats] = found->descriptors;
    lines::SharedWindow::collect_abandoned(found.estate().descriptor(window),
                                           found.estate().descriptor(seats), edited);
  }
}

void LineEdits::begin() {
  record_ = {space_.record().id(), {{window_.window_fd(), window_.seats_fd()}}};
  window_.take_edits();
}

// The patch is read now, since it may be written out, and so change its base, before the line
// comes.
Stored LineEdits::prepare(lines::SharedWindow::Way way, PageRef page, LineRequest& request) {
  if (!is_in_scratch(page)) return space_.stored(page);
  Patches::Line parts = patches_.line_of(page->slot, request.line);
  request.kept = parts.words;
  for (; parts.words != 0; parts.words &= parts.words - 1) {
    std::memcpy(request.into + std::countr_zero(parts.words) * kWordBytes, parts.bytes.data(),
                kWordBytes);
    parts.bytes = parts.bytes.subspan(kWordBytes);
  }
  if (parts.may_amend && !page.is_read_only()) window_.open_edits(way);
  return {patches_, parts.base};
}

}  // namespace pagelend::pager

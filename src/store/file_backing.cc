#include "store/file_backing.h"

#include "core/base/check.h"

namespace pagelend {

std::array<MutableBytes, 2> FileBacking::halves_of(const Frame& frame, Halves halves) {
  const size_t half = frame.bytes().size() / 2;
  std::array both{frame.bytes().first(half), frame.bytes().subspan(half)};
  if (halves == Halves::swapped) std::swap(both[0], both[1]);
  return both;
}

void FileBacking::read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
                       ReadDone done) {
  // One more than Backing allows: a read at a byte shift needs the page after its last.
  PL_CHECK(!pages.empty() && pages.back().index - pages.front().index <= kMaxReadPages);
  const size_t page_bytes = pages.front().frame.bytes().size();
  PageIndex next = pages.front().index;
  Transfer transfer{Transfer::Kind::read, next * page_bytes};
  for (const PageRead& page : pages) {
    PL_CHECK(page.index >= next);
    transfer.add_gap((page.index - next) * page_bytes);
    if (halves_ == Halves::in_order) {
      transfer.add(page.frame.bytes());
    } else {
      for (const MutableBytes half : halves_of(page.frame, halves_)) transfer.add(half);
    }
    next = page.index + 1;
  }
  disk_.submit(file_, std::move(transfer), std::move(precedence),
               [pages = std::move(pages), done = std::move(done)](std::error_code error) mutable {
                 for (PageRead& page : pages) page.intact = !error;
                 done(std::move(pages));
               });
}

}  // namespace pagelend

#include "store/file_backing.h"

#include "core/base/check.h"

namespace pagelend {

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
    transfer.add(page.frame.bytes());
    next = page.index + 1;
  }
  disk_.submit(file_, std::move(transfer), std::move(precedence),
               [pages = std::move(pages), done = std::move(done)](std::error_code error) mutable {
                 for (PageRead& page : pages) page.intact = !error;
                 done(std::move(pages));
               });
}

}  // namespace pagelend

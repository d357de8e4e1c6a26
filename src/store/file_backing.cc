#include "store/file_backing.h"

#include <utility>

#include "core/base/check.h"

namespace pagelend {
namespace {

/// A medium error comes as ENODATA under direct I/O, and a failed integrity check as EILSEQ.
bool is_damage(std::error_code error) {
  return error == std::errc::io_error || error == std::errc::no_message_available ||
         error == std::errc::illegal_byte_sequence;
}

}  // namespace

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
  auto finish = [self = *this, precedence, pages = std::move(pages),
                 done = std::move(done)](std::error_code error) mutable {
    if (is_damage(error) && pages.size() > 1) {
      return self.read_singly(std::move(pages), precedence, std::move(done));
    }
    for (PageRead& page : pages) page.intact = !error;
    done(std::move(pages));
  };
  disk_.submit(file_, std::move(transfer), std::move(precedence), std::move(finish));
}

// NOLINTBEGIN(*NewDeleteLeaks): the analyzer loses track of each std::function.
// One bad sector fails a whole request, even if it lies in a gap.
void FileBacking::read_singly(std::vector<PageRead> pages,
                              const std::shared_ptr<const Precedence>& precedence, ReadDone done) {
  struct Reading {
    size_t left;
    std::vector<PageRead> pages;
    ReadDone done;
  };
  const auto all =
      std::make_shared<Reading>(Reading{pages.size(), std::move(pages), std::move(done)});
  for (PageRead& page : all->pages) {
    read({std::exchange(page, {})}, precedence, [all, &page](std::vector<PageRead> one) {
      page = std::exchange(one, {}).front();
      if (--all->left == 0) all->done(std::move(all->pages));
    });
  }
}
// NOLINTEND(*NewDeleteLeaks)

}  // namespace pagelend

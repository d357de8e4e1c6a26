#include "seal/shifted_content.h"

namespace pagelend {
namespace {

/// Moves each wanted page's bytes down, and fills its end from the file's next page. `read` is
/// sorted, and has each wanted page and its successor.
std::vector<PageRead> shift_down(std::vector<PageRead> read, std::span<const PageIndex> wanted,
                                 size_t shift) {
  std::vector<PageRead> pages;
  for (auto page = read.begin(); pages.size() < wanted.size(); ++page) {
    if (page->index != wanted[pages.size()]) continue;
    const MutableBytes bytes = page->frame.bytes();
    std::memmove(bytes.data(), &bytes[shift], bytes.size() - shift);
    std::memcpy(bytes.last(shift).data(), page[1].frame.bytes().data(), shift);
    page->intact = page->intact && page[1].intact;
    pages.push_back(std::move(*page));
  }
  return pages;
}

}  // namespace

void ShiftedContent::read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
                          ReadDone done) {
  std::vector<PageIndex> wanted;
  std::vector<PageRead> covering;
  for (size_t i = 0; i < pages.size(); ++i) {
    const PageIndex index = wanted.emplace_back(pages[i].index);
    covering.push_back(std::move(pages[i]));
    if (i + 1 == pages.size() || pages[i + 1].index != index + 1) {
      covering.push_back({.index = index + 1, .frame = memory_.take_frame()});
    }
  }
  file_->read(std::move(covering), std::move(precedence),
              [wanted = std::move(wanted), done = std::move(done), shift = shift_](auto read) {
                done(shift_down(std::move(read), wanted, shift));
              });
}

}  // namespace pagelend

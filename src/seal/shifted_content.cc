#include "seal/shifted_content.h"

#include <numeric>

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
  go_on({std::move(pages), std::move(precedence), std::move(done)});
}

// Half of the node's reserve is left to others.
bool ShiftedContent::has_spare_frame() const {
  return memory_.own() < std::midpoint(memory_.usable(), memory_.limit());
}

void ShiftedContent::resume(Queue& queue) {
  for (Read& read : std::exchange(queue.waiting, {})) {
    if (queue.content != nullptr && !read.pages.empty()) {
      queue.content->go_on(std::move(read));
    } else {
      std::ranges::move(read.pages, std::back_inserter(read.finished));
      read.done(std::move(read.finished));
    }
  }
}

void ShiftedContent::go_on(Read read) {
  if (queue_->reading > 0 && !has_spare_frame()) return queue_->waiting.push_back(std::move(read));
  std::vector<PageIndex> wanted;
  std::vector<PageRead> covering;
  for (size_t i = 0; i < read.pages.size(); ++i) {
    const PageIndex index = wanted.emplace_back(read.pages[i].index);
    covering.push_back(std::move(read.pages[i]));
    if (i + 1 < read.pages.size() && read.pages[i + 1].index == index + 1) continue;
    covering.push_back({.index = index + 1, .frame = memory_.take_frame()});
    if (!has_spare_frame()) break;
  }
  read.pages.erase(read.pages.begin(), read.pages.begin() + std::ssize(wanted));
  ++queue_->reading;
  const auto rest = std::make_shared<Read>(std::move(read));
  file_->read(std::move(covering), rest->precedence,
              [queue = queue_, rest, wanted, shift = shift_](std::vector<PageRead> pages) {
                std::ranges::move(shift_down(std::move(pages), wanted, shift),
                                  std::back_inserter(rest->finished));
                --queue->reading;
                queue->waiting.push_back(std::move(*rest));
                resume(*queue);
              });
}

}  // namespace pagelend

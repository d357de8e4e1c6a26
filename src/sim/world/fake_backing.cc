#include "sim/world/fake_backing.h"

#include <algorithm>

namespace pagelend::sim {

void FakeFile::set(PageIndex index, Content content) {
  while (written_.size() <= index) {
    written_.push_back(original(static_cast<PageIndex>(written_.size())));
  }
  written_[index] = content;
}

void FakeBacking::read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
                       ReadDone done) {
  PL_CHECK(!pages.empty() && std::ranges::is_sorted(pages, {}, &PageRead::index));
  const size_t span = pages.back().index - pages.front().index + 1;
  PL_CHECK(span <= kMaxReadPages);
  static const Precedence background;
  if (on_read) on_read(pages, precedence ? *precedence : background);
  disk_.read(span, std::move(precedence),
             [file = file_, pages = std::move(pages), done = std::move(done)](bool read) mutable {
               for (PageRead& page : pages) {
                 fill_page(page.frame.bytes(), read ? file->at(page.index) : ~Content{0});
                 page.intact = read;
               }
               done(std::move(pages));
             });
}

}  // namespace pagelend::sim

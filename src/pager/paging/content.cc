#include "pager/paging/content.h"

#include <fmt/ranges.h>

#include "pager/files/forked_heap.h"
#include "pager/files/mapped_file.h"
#include "pager/paging/page_table.h"
#include "pager/paging/slots.h"

namespace pagelend::pager {

std::optional<PageIndex> Content::index_of(PageRef page) const {
  if (forked) return forked->index_of(page);
  if (mapped != nullptr) {
    return page.chunk->file.get() == mapped ? std::optional(page.file_page()) : std::nullopt;
  }
  const bool is_ours = page->source == Page::Source::scratch && page->slot - first_slot < pages &&
                       page->state != Page::State::dirty && !page->pinned;
  return is_ours ? std::optional(page->slot - first_slot) : std::nullopt;
}

bool Content::is_lost() const {
  const auto open = file.lock();
  return !forked && (!open || open->has_damaged_seal);
}

const Content* content_of(PageRef page, Slots& slots) {
  if (page.chunk->file) return &page.chunk->file->content();
  return page->source == Page::Source::scratch ? slots.content_of(page->slot) : nullptr;
}

Content content_of(const std::shared_ptr<const OfferedFile>& file, size_t shift) {
  const FileIdentity identity = FileIdentity::of(file->status);
  return {.name = file->seal ? fmt::format("{:02x} {} {}", fmt::join(file->seal->fingerprint(), ""),
                                           file->seal->maker(), shift)
                             : fmt::format("{} {} {} {} {}", file->status.st_dev, identity.inode,
                                           identity.size, identity.ctime_ns, identity.mtime_ns),
          .pages = static_cast<PageIndex>(SealLayout{file->bytes() - shift}.pages()),
          .file = file};
}

}  // namespace pagelend::pager

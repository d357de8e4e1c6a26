#include "heap/paging/content.h"

#include <fmt/ranges.h>

#include "files/images/forked_heap.h"
#include "files/images/image.h"
#include "files/mapped/mapped_file.h"
#include "heap/paging/page_table.h"
#include "heap/paging/slots.h"

namespace pagelend::pager {

std::optional<PageIndex> Content::index_of(PageRef page) const {
  if (forked) return forked->index_of(page);
  if (file.expired()) return std::nullopt;
  if (mapped != nullptr) {
    return page.chunk->file.get() == mapped ? std::optional(page.file_page()) : std::nullopt;
  }
  const bool is_ours = page->equals_slot() && page->slot - first_slot < pages && !page->pinned;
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

bool may_fill_image(PageRef page, Slots& slots) {
  const std::string& image = page.chunk->image->content();
  const Content* own = content_of(page, slots);
  if (own == nullptr) return image.starts_with(Content::kForked);
  return !own->is_lost() && own->name == image && page.file_page() < own->pages &&
         (own->mapped != nullptr || page->slot - own->first_slot == page.file_page());
}

FileContent::FileContent(const std::shared_ptr<const OfferedFile>& offered, size_t shift)
    : own_(std::make_shared<std::shared_ptr<const OfferedFile>>(offered), offered.get()) {
  const FileIdentity identity = FileIdentity::of(offered->status);
  const std::optional<Seal>& seal = offered->seal;
  name = seal
             ? fmt::format("{:02x} {} {}", fmt::join(seal->fingerprint(), ""), seal->maker(), shift)
             : fmt::format("{} {} {} {} {}", offered->status.st_dev, identity.inode, identity.size,
                           identity.ctime_ns, identity.mtime_ns);
  pages = static_cast<PageIndex>(SealLayout{offered->bytes() - shift}.pages());
  file = own_;
}

}  // namespace pagelend::pager

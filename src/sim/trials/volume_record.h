#pragma once

#include <algorithm>
#include <vector>

#include "sim/world/content.h"

namespace pagelend::sim {

/// What a volume's client was told, across its node's lives, and so what each page may hold.
/// Content 0 is a page of zeros.
class VolumeRecord {
 public:
  explicit VolumeRecord(PageIndex pages) : pages_(pages) {}

  PageIndex size() const { return static_cast<PageIndex>(pages_.size()); }

  void wrote(PageIndex index, Content content) {
    pages_[index].writes.push_back({content, ++serial_});
    pages_[index].newest = content;
  }

  /// Taken when a flush is asked for, and given to `saved` when it has succeeded.
  uint64_t now() const { return serial_; }
  void saved(uint64_t until) {
    for (auto& [writes, newest] : pages_) {
      const auto later = std::ranges::upper_bound(writes, until, {}, &Write::serial);
      if (later != writes.begin() && later[-1].serial > crashed_at_)
        writes.erase(writes.begin(), later - 1);
    }
  }

  /// Each page now holds what was saved, or anything written since.
  void crashed() {
    crashed_at_ = serial_;
    for (Page& page : pages_) page.newest.reset();
  }

  /// Whether the page has been read or written since the last crash.
  bool known(PageIndex index) const { return pages_[index].newest.has_value(); }

  /// Whether a read may give this.
  bool read(PageIndex index, Content content) {
    Page& page = pages_[index];
    if (page.newest) return content == *page.newest;
    page.newest = content;
    return std::ranges::count(page.writes, content, &Write::content) > 0;
  }

 private:
  struct Write {
    Content content;
    uint64_t serial;
  };
  struct Page {
    /// The saved one first.
    std::vector<Write> writes{{0, 0}};
    std::optional<Content> newest = 0;
  };

  std::vector<Page> pages_;
  uint64_t serial_ = 0;
  uint64_t crashed_at_ = 0;
};

}  // namespace pagelend::sim

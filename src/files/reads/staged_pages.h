#pragma once

#include <map>

#include "core/base/lifetime.h"
#include "core/owner/page_set.h"

namespace pagelend::reads {

/// The pages of one open index that are on their way to its readers. Each is charged to the node
/// from when it is asked for until it is dropped.
class StagedPages {
 public:
  /// It is no Frame, since the arena would give the memory of each back to the kernel.
  using Page = std::vector<std::byte>;

  /// `total` counts the pages of all indexes. `arrived` is called for each page.
  StagedPages(Memory& memory, std::shared_ptr<PageSet> pages, size_t& total,
              std::function<void()> arrived)
      : memory_(memory), pages_(std::move(pages)), total_(total), arrived_(std::move(arrived)) {}
  StagedPages(const StagedPages&) = delete;
  StagedPages& operator=(const StagedPages&) = delete;
  ~StagedPages();

  /// Fetches those of the pages that have not been asked for.
  void ask(PageIndex first, PageIndex end, Urgency urgency);
  void hurry(PageIndex first, PageIndex end);
  /// Null until the page has arrived. It is empty if it is damaged.
  const Page* find(PageIndex page) const;
  void drop(PageIndex page);
  /// Drops the pages that nobody has asked for since the last call.
  void drop_unwanted();

 private:
  using Mask = uint32_t;
  static_assert(sizeof(Mask) * 8 == kRunPages);
  struct Run {
    std::array<Page, kRunPages> pages;
    Mask asked = 0;
    Mask arrived = 0;
    bool is_wanted = true;
  };

  void fetch(PageIndex run, Mask pages, Urgency urgency);
  void arrive(PageIndex page, const Fetched& fetched);

  Memory& memory_;
  std::shared_ptr<PageSet> pages_;
  size_t& total_;
  std::function<void()> arrived_;
  std::map<PageIndex, Run> runs_;
  size_t charged_ = 0;
  Lifetime lifetime_;
};

}  // namespace pagelend::reads

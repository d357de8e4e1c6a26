#pragma once

#include <set>

#include "core/base/lifetime.h"
#include "core/base/timers.h"
#include "core/owner/page_set.h"

namespace pagelend::pager {

class Import;

/// Gives a copy to each of some pages of an import that is in use and has none, no faster than the
/// disk takes them.
class ImportCopy {
 public:
  /// `import` outlives it. `done` is called from the loop once the copies are on the disk, and may
  /// destroy this. Some pages then lack one if the file could not be read as it was sealed, or the
  /// disk has refused them.
  ImportCopy(Import& import, PageIndex first, PageIndex end, std::function<void()> done);
  ImportCopy(const ImportCopy&) = delete;
  ImportCopy& operator=(const ImportCopy&) = delete;
  ~ImportCopy();

 private:
  bool is_wanted(PageIndex index) const;
  void go_on();
  void await_writes();
  void fetch_run(PageIndex first);
  void arrived(PageIndex index, Bytes page);
  void give_up();
  void finish_page();

  Import& import_;
  /// The first page that has not been asked for.
  PageIndex next_;
  PageIndex end_;
  std::function<void()> done_;
  uint64_t refusals_before_;
  bool has_flushed_ = false;
  /// The pages that wait for memory or have it, and those that have it.
  size_t under_way_ = 0;
  size_t charged_ = 0;
  std::set<PageIndex> fetching_;
  Timer go_on_;
  Timer hurry_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager

#pragma once

#include <cstdint>
#include <vector>

namespace pagelend::sim {

/// Numbered pages in numbered lists, oldest first. A page is in at most one list.
class LruLists {
 public:
  using Page = uint32_t;

  LruLists(size_t pages, size_t lists) : pages_(pages), links_(pages + lists) {
    for (auto each = static_cast<Page>(pages); each < links_.size(); ++each) {
      links_[each] = {each, each};
    }
  }

  void append(size_t list, Page page) {
    const auto head = static_cast<Page>(pages_ + list);
    links_[page] = {links_[head].older, head};
    links_[links_[head].older].newer = page;
    links_[head].older = page;
  }

  void remove(Page page) {
    links_[links_[page].older].newer = links_[page].newer;
    links_[links_[page].newer].older = links_[page].older;
  }

  bool empty(size_t list) const { return oldest(list) >= pages_; }
  Page oldest(size_t list) const { return links_[pages_ + list].newer; }

 private:
  struct Link {
    Page older;
    Page newer;
  };

  size_t pages_;
  std::vector<Link> links_;
};

}  // namespace pagelend::sim

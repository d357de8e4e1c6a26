#pragma once

#include "sim/cluster/region.h"
#include "sim/world/fake_backing.h"

namespace pagelend::sim {

/// Pages that are written back in place and at once. The daemon's stores are logs, which reuse a
/// name only after a long time. Here every write does, so old copies of a name are common.
class RewrittenFile final : public Region {
 public:
  RewrittenFile(Node& node, PageIndex pages, SetOpener& opener)
      : Region(node, pages),
        disk_(node.cache.context, FakeDiskModel::nvme()),
        backing_(disk_, 0),
        set_(opener.open(backing_)) {}

  void write(PageIndex index) override {
    if (std::exchange(pages_[index].slot, kNoSlot) != kNoSlot) set_->forget(index);
    create(index, pages_[index]);
  }

 private:
  PageSet& set() override { return *set_; }
  void create(PageIndex /*index*/, Page& page) override {
    page.content = node_.cache.context.random();
  }
  void write_back(Page& page, Frame&& frame, Age age) override {
    page.slot = static_cast<PageIndex>(&page - pages_.data());
    backing_.file().set(page.slot, page.content);
    set_->evicted(page.slot, std::move(frame), age);
  }

  FakeDisk disk_;
  FakeBacking backing_;
  std::unique_ptr<PrivateSet> set_;
};

}  // namespace pagelend::sim

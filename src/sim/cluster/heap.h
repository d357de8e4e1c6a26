#pragma once

#include "sim/cluster/region.h"
#include "store/scratch.h"

namespace pagelend::sim {

/// Anonymous memory, whose dirty pages go to the daemon's own Scratch.
class Heap final : public Region {
 public:
  Heap(Node& node, PageIndex pages, SetOpener& opener, bool is_jobs = false,
       Allowance* allowance = nullptr)
      : Region(node, pages, is_jobs),
        scratch_(
            node.cache.context.timers, node.cache.memory, node.disk, opener,
            [this](const std::string& reason) { fail(reason); }, {}, allowance) {}

  void write(PageIndex index) override {
    release_slot(pages_[index]);
    create(index, pages_[index]);
  }

  void discard(PageIndex index) override {
    Page& page = pages_[index];
    if (page.state == State::resident) drop(page);
    if (page.state == State::away) page.state = State::untouched;
    release_slot(page);
  }

 private:
  PageSet& set() override { return scratch_.pages(); }
  void create(PageIndex /*index*/, Page& page) override {
    page.content = node_.cache.context.random();
  }
  void write_back(Page& page, Frame&& frame, Age age) override {
    page.slot = scratch_.store(std::move(frame), age);
  }
  void release_slot(Page& page) {
    if (page.slot != kNoSlot) scratch_.release(std::exchange(page.slot, kNoSlot));
  }

  Scratch scratch_;
};

}  // namespace pagelend::sim

#pragma once

#include "core/memory/memory.h"

namespace pagelend::pager {

/// A copy of a page that has arrived and cannot be installed yet. The page is charged already, so
/// the copy takes that charge's place in the ledger for as long as it exists.
class HeldPage {
 public:
  HeldPage(Memory& memory, Bytes bytes) : memory_(memory) {
    memory_.release(1);
    frame_ = memory_.copy_to_frame(bytes);
  }
  HeldPage(const HeldPage&) = delete;
  HeldPage& operator=(const HeldPage&) = delete;
  ~HeldPage() {
    frame_ = {};
    memory_.force_charge(1);
  }

  Bytes bytes() const { return frame_.bytes(); }

 private:
  Memory& memory_;
  Frame frame_;
};

}  // namespace pagelend::pager

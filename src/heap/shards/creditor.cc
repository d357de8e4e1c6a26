#include "heap/shards/creditor.h"

namespace pagelend::pager {

// Threads may be waiting for the first block. The others take their turn with read-ahead.
void Creditor::grant(size_t pages) {
  wanted_ = std::min(pages, quota_.tuning().shard_credit);
  const size_t block = std::clamp<size_t>(wanted_ / 4, 1, quota_.longest_run());
  const size_t has = credit_.left() + asked_;
  for (size_t due = has; due + block <= wanted_; due += block) {
    asked_ += block;
    const auto charged = [this](Charge more) {
      asked_ -= more.pages();
      if (wanted_ == 0) return;
      credit_.add(more.pages());
      charge_.add(std::move(more));
    };
    quota_.charge(block, lifetime_.guard(charged), due < block);
  }
}

void Creditor::recall() {
  wanted_ = 0;
  charge_.split_off(credit_.recall());
}

}  // namespace pagelend::pager

#pragma once

#include <deque>
#include <set>

#include "core/owner/page_set.h"

namespace pagelend {

/// Keeps compressed copies of evicted pages in up to a quarter of the node's memory, for as long as
/// that saves waits. It is a cache in front of other sets, which still get every page, so any copy
/// may be dropped.
///
/// It opens only while most misses are waited for one by one. Misses that overlap cost less than
/// those that its memory would add.
class CompressedTier : public SetOpener {
 public:
  struct Hooks {
    /// The pages that all jobs have fetched so far from lenders and the disk.
    std::function<uint64_t()> fetched;
    /// It has this many more pages charged.
    std::function<void(ptrdiff_t pages)> grew;
  };

  CompressedTier(Timers& timers, Memory& memory, SetOpener& behind, Hooks hooks);
  ~CompressedTier() override;

  std::unique_ptr<PrivateSet> open(Backing& backing) override;

  size_t pages() const { return pages_; }
  /// Fetches that it has answered.
  uint64_t hits() const { return hits_; }

 private:
  class Set;
  /// What has happened since the last review.
  struct Period {
    uint64_t fetched_before = 0;
    /// Fetches that somebody waits for, and of those the hits.
    uint64_t faults = 0;
    uint64_t hits = 0;
    /// Faults on pages that the tier's own memory would have kept resident.
    uint64_t caused = 0;
  };

  void count(ptrdiff_t pages);
  void faulted(bool hit, bool caused);
  void review();
  void trim();

  Memory& memory_;
  SetOpener& behind_;
  Hooks hooks_;
  std::set<Set*> sets_;
  /// Frames of sets that have gone. Freeing them all at once would hold up the loop.
  std::deque<std::deque<Frame>> abandoned_;
  size_t pages_ = 0;
  size_t budget_ = 0;
  /// Whether pages are taken in.
  bool pays_ = false;
  uint32_t evictions_ = 0;
  uint64_t hits_ = 0;
  Period period_;
  Random random_{1};
  Timer review_;
  Timer trim_;
};

}  // namespace pagelend

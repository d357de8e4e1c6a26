#pragma once

#include <map>

#include "core/owner/fetches.h"
#include "core/owner/refill.h"

namespace pagelend {

/// Moves one set's holes, which are pages that only the disk has, into idle memory in long reads.
/// This is the cold start and the repair after a loss, for private and shared sets alike. A set
/// earns the right to it by faults that went to disk, so one that is barely used is barely read.
///
/// The disk serves faults first, and a few threads can keep it busy with them. So a fault that
/// finds another on the disk becomes a load itself: its read takes the holes around it along.
class BulkLoader {
 public:
  /// What idle memory there is for the set. Pages that nobody needs yet must displace no others.
  enum class Room : uint8_t { none, for_wanted, free };

  /// The set's side. A stretch is the aligned pages that one buffer holds.
  class Source {
   public:
    virtual ~Source() = default;
    virtual Room room() const = 0;
    virtual PageIndex pages() const = 0;
    /// The pages that wait for a lender.
    virtual size_t backlog() const = 0;
    /// [first, end) is a stretch, or whole runs of one. False if it has nothing to load. Otherwise
    /// the source calls `read` once, now or later.
    virtual bool claim(PageIndex first, PageIndex end) = 0;
    virtual void loaded(PageIndex index, const Fetched& fetched) = 0;
    /// The stretches that it wanted will not be claimed after all.
    virtual void unwanted() {}
    /// Whether only lenders take its pages, so that it should rest while they refuse.
    virtual bool needs_lenders() const { return true; }
  };

  /// `device` is that of the set's Backing.
  BulkLoader(Refill& refill, Fetches& fetches, Source& source, uint64_t device = 0)
      : refill_(refill), fetches_(fetches), source_(source), device_(device) {}
  BulkLoader(const BulkLoader&) = delete;
  BulkLoader& operator=(const BulkLoader&) = delete;
  ~BulkLoader();

  /// Allows this many more holes to be loaded. If there was no work, the search starts `near`.
  void earn(size_t pages, std::optional<PageIndex> near = {});
  /// As `earn`, for pages that had a place and lost it. What is earned lapses whenever there is no
  /// room, but this stays owed until as many holes have been read, or all.
  void owe(size_t pages);
  /// Earns what is still owed.
  void resume();
  /// When owed pages were last read.
  Time repaid_at() const { return repaid_at_; }
  /// A fault has gone to disk. Its own page is the first of those that it earns.
  void missed(PageIndex index) {
    refill_.missed();
    earn(Refill::kEarnedByFault - 1, index);
  }
  /// Puts the page's stretch ahead of the search. False if too many are waiting.
  bool want(PageIndex index);
  /// Call it as a fault turns to the disk for a hole. True if the stretch has been claimed for that
  /// read.
  bool widen(PageIndex index);
  /// Answers the claim that begins at `first`.
  void read(PageIndex first, const std::vector<PageIndex>& pages);

  /// These are for Refill.
  uint64_t device() const { return device_; }
  bool has_work();
  bool rests() const { return source_.needs_lenders() && refill_.rests(); }
  /// True if it began a load in the background.
  bool take_turn();
  size_t faults_on_disk() const { return fetches_.faults_on_disk(); }

 private:
  struct Load {
    bool background = false;
    size_t charged_pages = 0;
  };

  PageIndex stretch_of(PageIndex index) const { return index & ~(refill_.buffer_pages() - 1); }
  bool may_begin() const;
  bool begin(PageIndex first, PageIndex count, bool background);
  void release(PageIndex first, size_t pages);

  Refill& refill_;
  Fetches& fetches_;
  Source& source_;
  uint64_t device_;
  std::map<PageIndex, Load> loads_;
  std::deque<PageIndex> wanted_;
  /// Holes that may still be read, where the search for them stands, and how far it may still go.
  size_t earned_ = 0;
  PageIndex cursor_ = 0;
  size_t unsearched_ = 0;
  size_t owed_ = 0;
  Time repaid_at_ = Time::min();
};

}  // namespace pagelend

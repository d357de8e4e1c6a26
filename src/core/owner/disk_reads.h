#pragma once

#include <map>

#include "core/base/lifetime.h"
#include "core/owner/backing.h"
#include "core/owner/source_choice.h"

namespace pagelend {

/// Reads one set's pages from its backing store, neighbours together, and times the reads.
class DiskReads {
 public:
  /// The frame is empty if the page could not be read.
  using Done = std::function<void(PageIndex, const Frame&)>;

  DiskReads(Timers& timers, Memory& memory, Backing& backing, SourceChoice& choice, Done done);
  /// Reads that have not begun are given up, so that their memory and the disk are free at once.
  ~DiskReads();

  /// Starts reading at the end of this batch of events. Asking again only raises the urgency.
  /// The caller has charged memory for the page.
  void read(PageIndex index, bool urgent);
  /// No read that has begun is reported for this page.
  void cancel(PageIndex index);
  /// Reads a page that is on the disk, for its time alone. See SourceChoice::start_sample.
  void sample(PageIndex index);
  size_t pages() const { return wanted_.size(); }
  size_t urgent_pages() const { return urgent_pages_; }

 private:
  struct Request : Precedence {
    size_t wanted = 0;
  };
  struct Wanted {
    bool urgent = false;
    /// Null until the page is part of a request.
    std::shared_ptr<Request> request;
  };

  bool more_is_coming() const;
  void start_requests();
  void start_request(std::span<const PageIndex> indexes);
  Duration time_since(Time start, const std::vector<PageRead>& read) const;

  Timers& timers_;
  Memory& memory_;
  Backing& backing_;
  SourceChoice& choice_;
  Done done_;
  std::map<PageIndex, Wanted> wanted_;
  std::vector<PageIndex> fresh_;
  /// They may wait for more until then.
  Time gather_until_{};
  /// Pages of requests that the backing store has.
  size_t reading_ = 0;
  size_t urgent_pages_ = 0;
  Timer start_;
  Lifetime lifetime_;
};

}  // namespace pagelend

#pragma once

#include <map>

#include "core/base/timers.h"
#include "core/owner/backing.h"

namespace pagelend {

/// Reads one set's pages from its backing store, neighbours together.
class DiskReads {
 public:
  /// The frame is empty if the page could not be read.
  using Done = std::function<void(PageIndex, const Frame&)>;

  DiskReads(Timers& timers, Memory& memory, Backing& backing, Done done);

  /// Starts reading at the end of this batch of events. Asking again only raises the urgency.
  /// The caller has charged memory for the page.
  void read(PageIndex index, bool urgent);
  /// No read that has begun is reported for this page.
  void cancel(PageIndex index);

 private:
  struct Request : Precedence {
    size_t wanted = 0;
  };
  struct Wanted {
    bool urgent = false;
    /// Null until the page is part of a request.
    std::shared_ptr<Request> request;
  };

  void start_requests();
  void start_request(std::span<const PageIndex> indexes);

  Memory& memory_;
  Backing& backing_;
  Done done_;
  std::map<PageIndex, Wanted> wanted_;
  std::vector<PageIndex> fresh_;
  Timer start_;
  /// Lets a read that outlives the set find that out.
  std::shared_ptr<DiskReads*> self_ = std::make_shared<DiskReads*>(this);
};

}  // namespace pagelend

#pragma once

#include "core/lender/hosted_pages.h"
#include "core/lender/messages.h"

namespace pagelend {

/// Cuts the lines that an owner asks for out of hosted pages.
class LineServer {
 public:
  struct Answer {
    FetchedLines message;
    /// It lasts until the next call, or change of the pages.
    std::span<const Bytes> payload;
    /// A page of every page's worth of lines. Only these count as used, since keeping a page's age
    /// costs more than serving a line does.
    std::vector<PageIndex> sampled;
  };
  Answer answer(const HostedPages& pages, const FetchLines& fetch);

 private:
  std::vector<Bytes> payload_;
  size_t served_ = 0;
};

}  // namespace pagelend

#pragma once

#include "core/base/context.h"
#include "core/lender/hosted_pages.h"

namespace pagelend {

/// Sends pages that a lender is about to drop for its own demand back to their owners, who can
/// place them elsewhere without a disk read. It is a courtesy with a bound: it never waits, and
/// takes under half of a 10 Gb/s link.
class Returns {
 public:
  explicit Returns(Context& context) : context_(context) {}

  /// False if the bound has been reached, and nothing was sent.
  bool send(const Peer& owner, const ReturnedPage& page, const HostedPages::Encrypted& bytes) {
    const Time now = context_.now();
    if (busy_until_ >= now + kBurstPages * kEachPage) return false;
    busy_until_ = std::max(busy_until_, now) + kEachPage;
    context_.router.send(owner, page, bytes);
    return true;
  }

  static constexpr int kBurstPages = 128;

 private:
  static constexpr Duration kEachPage = 16us;

  Context& context_;
  Time busy_until_;
};

}  // namespace pagelend

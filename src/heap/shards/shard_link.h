#pragma once

#include <functional>

#include "core/lender/messages.h"
#include "heap/shards/shard_pages.h"

namespace pagelend::pager {

/// A shard's own socket and nonces, over which it asks lenders in its owner's name. It tries once:
/// retries, mirrors, the disk and the deadline are the loop's. Only its shard calls it.
class ShardLink {
 public:
  /// The page lasts for the call. It is empty if the lender lacks it, or if what came did not
  /// decrypt under exactly the name that was asked for.
  using Answered = std::function<void(Ticket ticket, Bytes page)>;

  virtual ~ShardLink() = default;

  /// Adds to the next batch. False if no more may be on their way to that lender, or over the
  /// node's link.
  [[nodiscard]] virtual bool ask(Ticket ticket, const Locator& locator) = 0;
  /// Sends the batch, with one message for each lender and set.
  virtual void flush() = 0;
  /// Gives the answers that have come, without waiting. A ticket has one at most, and may get none.
  virtual void receive(const Answered& answered) = 0;
  /// The ticket gets no answer from now on, and may be used again.
  virtual void forget(Ticket ticket) = 0;
};

}  // namespace pagelend::pager

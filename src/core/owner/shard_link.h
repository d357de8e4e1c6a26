#pragma once

#include <atomic>
#include <functional>

#include "core/lender/messages.h"
#include "core/owner/locators.h"

namespace pagelend {

/// How many pages all of a node's shards may have on their way. The loop sets the limits, by the
/// same windows as its own fetches have.
struct ShardRoom {
  std::atomic<size_t> for_faults = SIZE_MAX;
  std::atomic<size_t> ahead = 0;
  /// Until then the node is over the site's cap on bandwidth.
  std::atomic<Time> closed_until;
  alignas(64) std::atomic<size_t> in_flight = 0;
};

/// A shard's own socket and nonces, over which it asks lenders in its owner's name. It tries once:
/// retries, mirrors, the disk and the deadline are the loop's. The loop makes and destroys it, by
/// Borrowing::open_shard_link, and in between only its shard calls it.
class ShardLink {
 public:
  /// Tickets are below this.
  static constexpr Ticket kTickets = 256;
  /// A request that has had no answer for so long is `lost` or `late`.
  static constexpr Duration kPatience = 5ms;

  /// The page is empty unless it was `found`: it has then decrypted under exactly the name that was
  /// asked for. It lasts for the call, which may `ask` and `forget`. The ticket is free again.
  using Answered = std::function<void(Ticket ticket, Bytes page, const ShardFetch& fetch)>;

  /// `receive` has nothing to give before that time, unless the descriptor becomes readable.
  struct Wait {
    /// Negative while what it has would only be held back, as `ppoll` takes it.
    int descriptor = -1;
    Time until = kNever;
  };

  virtual ~ShardLink() = default;

  /// Adds to the next batch. False if the node's link is full, or that lender is not known to
  /// answer this link in time. Pages that a thread waits for have more room than others.
  [[nodiscard]] virtual bool ask(Ticket ticket, const Locator& locator, bool is_awaited) = 0;
  /// Whether `ask` would find room for a page that nobody waits for. If not, and the link has no
  /// request of its own under way, look again after a round trip.
  virtual bool has_room_ahead() const = 0;
  /// Sends the batch, with one message for each lender and set. Call it after any `ask`.
  virtual void flush() = 0;
  /// Gives what is due, without waiting. Each ticket gets one answer, unless it is forgotten.
  virtual void receive(const Answered& answered) = 0;
  /// The ticket gets no answer from now on, and may be used again. It ignores a free one.
  virtual void forget(Ticket ticket) = 0;
  /// It holds until the next call of another function.
  virtual Wait wait() const = 0;
};

}  // namespace pagelend

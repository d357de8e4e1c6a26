#pragma once

#include <map>
#include <memory>

#include "core/base/context.h"
#include "core/lender/hosted_pages.h"
#include "core/replicas/messages.h"

namespace pagelend {

/// Keeps the exclusive or of up to four lenders' encrypted pages in the place of a copy of each. It
/// rebuilds a page from that and the other three, and its owner checks it as it checks any other.
class Parity {
 public:
  using Key = HostedPages::Key;

  /// Stripes and rebuilt pages lie in `pages`, from which either may be dropped at any time.
  Parity(Context& context, HostedPages& pages);

  /// `key` has the set's name at this mirror.
  void add(const Peer& lender, uint64_t mirror, const Key& key, Bytes page);
  /// Takes a page out of its stripe, which needs its bytes again.
  void remove(const Key& key, Bytes page);
  /// Drops every stripe that has a page of the set.
  void forget(const SetId& set);
  size_t size(const SetId& set) const;

  /// False if there is nothing to rebuild. Otherwise it calls `done` when all are in `pages`, which
  /// may be never.
  bool rebuild(const SetId& set, std::span<const PageIndex> indexes, std::function<void()> done);

 private:
  static constexpr size_t kWidth = 4;
  using StripeId = PageIndex;
  struct Member {
    Peer lender;
    uint64_t mirror = 0;
    Key key;
  };
  struct Waiter {
    size_t pages = 0;
    std::function<void()> done;
  };
  struct Rebuild {
    Key key;
    Time began;
    size_t awaited = 0;
    std::vector<std::byte> sum;
    std::vector<std::shared_ptr<Waiter>> waiters;
  };

  std::vector<std::byte> sum_of(StripeId stripe) const;
  void drop(StripeId stripe);
  void begin(StripeId stripe, Rebuild& rebuild);
  void receive(const StoredPage& reply, Bytes page);

  Context& context_;
  HostedPages& pages_;
  std::map<StripeId, std::vector<Member>> stripes_;
  std::map<SetId, tsl::robin_map<PageIndex, StripeId, Hash>> stripe_of_;
  /// For each lender, the stripe after the last that it has joined.
  std::map<Peer, StripeId> next_;
  std::map<StripeId, Rebuild> rebuilds_;
};

}  // namespace pagelend

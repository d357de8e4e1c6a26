#pragma once

#include "core/base/context.h"
#include "core/lender/hosted_pages.h"
#include "core/lender/redating.h"

namespace pagelend {

/// Who owns each private set on a lender. A set goes when its owner ends the lease, or has not been
/// heard of for two and a half epochs. A big set goes in slices, so that fetches never wait for it.
class Leases {
 public:
  Leases(Context& context, HostedPages& pages, Duration epoch);

  /// Starts or extends the lease. False if the set is another node's.
  bool extend(const SetId& set, const Peer& owner);
  /// Null for a shared set.
  const Peer* owner_of(const SetId& set) const;
  /// Pages dropped because their owner fell silent.
  uint64_t abandoned() const { return abandoned_; }

 private:
  struct Lease {
    Peer owner;
    Time end;
    size_t runs_listed = 0;
    bool asleep = false;
  };

  void renew(const Peer& owner, const RenewLease& renewal);
  void expire();

  Context& context_;
  HostedPages& pages_;
  Duration term_;
  tsl::robin_map<SetId, Lease, Hash> leases_;
  uint64_t abandoned_ = 0;
  Redating redating_{context_.timers, pages_};
  Timer expire_;
};

}  // namespace pagelend

#pragma once

#include "core/base/context.h"
#include "core/lender/hosted_pages.h"
#include "core/lender/lapsed_sets.h"
#include "core/lender/redating.h"

namespace pagelend {

/// Who owns each private set on a lender. A lease lapses when its owner has not been heard of for
/// two and a half epochs, and whichever daemon has the owner's address is then asked about it. The
/// set goes when that ends the lease, in slices, so that fetches never wait for it.
class Leases {
 public:
  /// A machine that has been away for so long is taken for dead.
  static constexpr Duration kLongestSilence = 1h;

  struct Entry {
    SetId set;
    Peer owner;
    static auto fields(auto& self) { return std::tie(self.set, self.owner); }
  };

  Leases(Context& context, HostedPages& pages, Duration epoch, LapsedSets::Tell tell_dropped);

  /// The member that has an address, or null.
  std::function<const Peer*(const Address&)> find_member;
  std::function<void(const Peer& owner, const SetId&)> renewed_by;

  /// Starts or extends the lease. False if the set is another node's.
  bool extend(const SetId& set, const Peer& owner);
  std::vector<Entry> all() const;
  /// Null for a shared set.
  const Peer* owner_of(const SetId& set) const;
  /// The pages of leases that lapsed at least that long ago. Their memory is as good as free.
  size_t lapsed(Duration lapsed_for = {}) const { return lapsed_.pages(lapsed_for); }
  /// Drops up to this many of them, and says how many.
  size_t abandon(size_t pages, Duration lapsed_for = {});
  /// Pages dropped because their owner fell silent.
  uint64_t abandoned() const { return abandoned_; }

 private:
  struct Lease {
    Peer owner;
    /// When it lapses, or when its owner is next asked.
    Time end;
    Time heard;
    /// Where its next inventory begins.
    uint32_t next_listed = 0;
    bool asleep = false;
  };

  void renew(const Peer& owner, const RenewLease& renewal);
  void lapse(const SetId& set, Lease& lease);
  void expire();

  Context& context_;
  HostedPages& pages_;
  Duration epoch_;
  Duration term_ = epoch_ * 5 / 2;
  LapsedSets lapsed_;
  tsl::robin_map<SetId, Lease, Hash> leases_;
  uint64_t abandoned_ = 0;
  Redating redating_{context_.timers, pages_};
  Timer expire_;
};

}  // namespace pagelend

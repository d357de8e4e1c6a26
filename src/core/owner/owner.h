#pragma once

#include <map>

#include "core/kept/record.h"
#include "core/owner/borrowing.h"
#include "core/owner/distances.h"
#include "core/owner/page_set.h"
#include "core/owner/refill.h"
#include "core/owner/victim_cache.h"

namespace pagelend {

class OwnedSet;

/// Opens a node's private sets, and passes lenders' news on to them.
class Owner : public SetOpener {
 public:
  /// `cipher` has the key for private pages, which is new at each start.
  Owner(Context& context, Memory& memory, ResidentSet& resident, Placement& placement,
        PageCipher& cipher, Duration epoch);

  /// For a daemon that takes sets over, before it opens any. `generation` is that of its cipher.
  void succeed(const kept::Estate& earlier, uint32_t generation);
  std::unique_ptr<PrivateSet> open(Backing& backing) override;

  Borrowing& borrowing() { return borrowing_; }
  Refill& refill() { return refill_; }
  const OwnerCounters& counters() const { return borrowing_.counters; }
  /// Private pages that lenders are believed to have. It also adds them to `by_lender`.
  size_t lent_pages(std::map<Address, size_t>* by_lender = nullptr) const;

 private:
  friend class OwnedSet;

  void answer(const Peer& from, const LeaseLapsed& lapse);
  void move_away(const Peer& far, const std::vector<Peer>& nearer);

  Borrowing borrowing_;
  Refill refill_;
  VictimCache victim_cache_;
  PageCipher& cipher_;
  Duration epoch_;
  std::map<SetId, OwnedSet*> sets_;
  uint64_t last_set_ = 0;
  /// A page's index and version are its nonce, so all sets take their eras from here.
  kept::Record<kept::Eras> eras_{0, {}};
  Distances distances_{borrowing_, std::bind_front(&Owner::move_away, this)};
  Timer maintain_;
};

}  // namespace pagelend

#pragma once

#include <set>
#include <vector>

#include "core/base/age_counter.h"
#include "core/base/context.h"
#include "core/memory/memory.h"
#include "core/memory/replacement.h"
#include "core/memory/sleep.h"

namespace pagelend {

class ResidentSet;

/// One party to a node's memory, such as a job, with its resident pages. It loses pages to other
/// tenants only while no other that can evict is further beyond its share. A job that has outgrown
/// its share loses that while it sleeps, to other tenants and to guests.
class Tenant {
 public:
  using Arrival = Replacement::Arrival;

  Tenant(ResidentSet& set, size_t cap_pages);
  Tenant(const Tenant&) = delete;
  Tenant& operator=(const Tenant&) = delete;
  /// Its pages have been removed first.
  ~Tenant();

  ResidenceId attach(Residence& residence);
  /// The residence has removed its pages first.
  void detach(ResidenceId residence);

  void add(ResidenceId residence, uint64_t key, PageUse& use, Arrival arrival);
  /// The resident page was seen in use.
  void touch(PageUse& use);
  /// The page, which is no victim and may be absent, is about to be used.
  void foresee(PageUse& use);
  /// The page is no longer resident, whether it was evicted or unmapped.
  void remove(ResidenceId residence, uint64_t key, PageUse& use);
  /// The victim could not be evicted, and stays.
  void keep(ResidenceId residence, uint64_t key, PageUse& use);
  /// The time since the page was last used, estimated from what faults tell.
  Age age(const PageUse& use) const;
  /// Whether the page was a victim, and this part of memory has not been evicted since.
  bool has_just_left(const PageUse& use, double part = 1.0 / 32) const {
    return use.evicted == 1 && policy_.classes().absence(use) < part;
  }

  /// Evicts up to this many pages at once, for the sake of a cap. Gives how many it found.
  size_t evict(size_t pages);
  size_t leaving() const { return policy_.leaving(); }
  size_t staying() const { return policy_.staying(); }
  double pace() const { return policy_.pace(); }
  bool is_well_within_share() const;

  /// All that it has of the node's memory, if that is more than its pages here.
  size_t charged = 0;
  /// Its share, if an administrator has given it one. Otherwise zero, for an equal share.
  size_t allocated = 0;
  /// The part of `charged` that is left with the kernel. While there is any, `asked_to_give` is
  /// called whenever the tenant is to lose pages, and says whether it has just begun to have some
  /// of that paged.
  size_t reserved = 0;
  std::function<bool()> asked_to_give;
  /// What the daemon's tables for it take.
  size_t tables = 0;
  /// For a job: the pages that would be resident with unlimited memory. It sets `sleep.worked` too.
  std::function<size_t()> touched;
  Sleep sleep;
  /// Names the memory that it has in common with other tenants. They sleep only together, since
  /// each uses pages that another is charged for.
  std::multiset<const void*> shared;

 private:
  friend class ResidentSet;
  size_t load() const { return std::max(charged, policy_.size()) - leaving(); }
  /// The pages that it has no claim to, since it sleeps.
  size_t dormant() const { return staying() - std::min(staying(), sleep.keeps()); }
  /// Only then do its pages' ages say that they are idle.
  bool shows_every_use() const;
  void count_reuse(const PageUse& use);
  void stamp(PageUse& use);
  void stamp_again(PageUse& use);

  ResidentSet& set_;
  Replacement policy_;
  Time active_at_{};
  /// Until then no other tenant gives in its place.
  Time awaited_until_{};
};

/// The ages of a node's own resident pages, and the choice of how many go and whose. It evicts a
/// little ahead of need, in batches, from the end of a batch of events and never from within one of
/// its calls. It does not charge or release memory: the residence does.
class ResidentSet final : private Memory::Watcher {
 public:
  using ResidenceId = pagelend::ResidenceId;
  using Arrival = Tenant::Arrival;

  ResidentSet(Context& context, Memory& memory);

  /// These are for pages that belong to no job, which together are one tenant.
  Tenant& common() { return common_; }
  ResidenceId attach(Residence& residence) { return common_.attach(residence); }
  void detach(ResidenceId residence) { common_.detach(residence); }
  void add(ResidenceId residence, uint64_t key, PageUse& use, Arrival arrival) {
    common_.add(residence, key, use, arrival);
  }
  void touch(PageUse& use) { common_.touch(use); }
  void remove(ResidenceId residence, uint64_t key, PageUse& use) {
    common_.remove(residence, key, use);
  }
  void keep(ResidenceId residence, uint64_t key, PageUse& use) {
    common_.keep(residence, key, use);
  }
  Age age(const PageUse& use) const { return common_.age(use); }

  size_t size() const { return size_; }
  /// Resident pages of no job, by the time since they were last used. Costs no scan.
  AgeHistogram ages() const { return ages_.histogram(context_.now()); }
  /// The ages at which such pages, resident or evicted, were used again, since the node started.
  const AgeHistogram& reuse() const { return reuse_; }

  /// Call it about once an epoch.
  void review_sleep(Duration epoch);
  /// The resident pages that sleeping jobs have no claim to.
  size_t dormant() const;

  /// Evicts about this many more pages than own demand calls for, to make room for guests. They are
  /// dormant ones, and then those of no job.
  void shed(size_t pages);

  /// This many more charged pages are neither in this set nor on their way out, so that others must
  /// go in their place. Negative to undo.
  void add_fixed(ptrdiff_t pages);
  /// This many parties have fixed pages and a share each, and give way by themselves.
  void set_outsiders(size_t parties) { outsiders_ = parties; }
  /// The memory that they must leave besides their own `pages`, so that the tenants keep their
  /// shares and can grow into them.
  size_t claimed_beside(size_t pages) const;

  /// Those of the fixed pages that tenants have left with the kernel for good.
  size_t firm = 0;
  /// The pages of all files that they have left with it, whether they are firm yet or not.
  size_t files = 0;
  /// Those of the fixed pages that the daemon's tables take.
  size_t tables = 0;

 private:
  friend class Tenant;
  void demand_grew() override;
  enum class Need : uint8_t { own, guests };

  size_t headroom() const { return 2 * batch_; }
  size_t shortfall() const;
  bool disk_lags() const;
  bool pressed() const;
  bool outsiders_must_give() const;
  Duration longest_block() const;
  void unblock();
  size_t equal_share() const;
  size_t share_of(const Tenant& tenant, size_t equal_share) const;
  /// The one that is furthest beyond its share.
  Tenant* next_to_give(bool counts_reserved) const;
  Tenant* next_to_give_to_guests();
  /// Adds victims, and gives how many more a later turn could find.
  size_t take(size_t wanted, Need need, Replacement::Victims& victims);
  void evict(const Replacement::Victims& victims);
  void evict_ahead();

  Context& context_;
  Memory& memory_;
  std::vector<Residence*> residences_;
  std::vector<Tenant*> tenants_;
  Tenant common_{*this, SIZE_MAX};
  AgeCounter ages_;
  AgeHistogram reuse_;
  size_t size_ = 0;
  /// The last eviction, and the pages that have arrived since.
  Time evicted_at_{};
  size_t arrivals_ = 0;
  size_t to_shed_ = 0;
  size_t to_unblock_ = 0;
  size_t leaving_ = 0;
  size_t fixed_ = 0;
  size_t outsiders_ = 0;
  size_t batch_;
  Timer evict_;
  Timer unblock_;
};

}  // namespace pagelend

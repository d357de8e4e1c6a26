#pragma once

#include <vector>

#include "core/base/timers.h"

namespace pagelend::pager {

class Quota;

/// A cap on what some jobs hold together: a cgroup's, a Slurm step's, or one job's own. Near the
/// cap it evicts from its largest member, and serves the smallest first.
class Allocation {
 public:
  /// `entitles` says that an administrator has set it, so that it is the members' share of the
  /// node.
  Allocation(Timers& timers, size_t cap_pages, bool entitles = false);

  size_t cap() const { return cap_; }
  size_t held() const { return held_; }
  /// What is held, but for reservations that no anonymous memory takes up.
  size_t occupied() const;
  /// What the members have in memory, and could evict, if only after a freeze or a full disk.
  size_t evictable() const;
  bool has_member(const Quota& quota) const;
  /// Also divides it anew among the members.
  void set_cap(size_t pages);
  /// It takes effect with the next `set_cap`.
  void set_entitles(bool entitles);
  /// Each process is charged for what it has outside the pager, even if others share that. So this
  /// many pages of those charges may be `imaginary`. They stop counting here as far as all take
  /// over three eighths of the cap, and so do any that leave less than `least` to page in.
  void discount_unpaged(size_t imaginary, size_t least);

  /// Whoever enforces it adds up what each process has mapped, as Slurm does without a cgroup.
  bool counts_mappings = false;
  /// Over a quarter of its limit is taken by what is not charged, such as small processes.
  bool has_large_others = false;

 private:
  friend class Quota;

  bool admits(const Quota& member, size_t pages) const;
  void set_discount(size_t pages);
  void change_unpaged(size_t pages, size_t next);
  void grew(size_t pages);
  void shrank(size_t pages);
  /// A member has begun to wait for room here.
  void await();
  size_t floor() const;
  /// The evictable pages that a member may have whatever the cap says.
  size_t least_for(const Quota& member) const;
  void look_for_block();
  size_t batch() const;
  /// Eviction starts this far below the cap, so that a fault seldom waits for it.
  size_t headroom() const { return 2 * batch(); }
  void sort_members();
  void balance();
  void trim(size_t pages);

  Timers& timers_;
  size_t cap_;
  bool entitles_;
  /// Without `discount_`.
  size_t held_ = 0;
  /// What the members are charged for memory outside the pager, and the part that does not count.
  size_t unpaged_ = 0;
  size_t discount_ = 0;
  std::vector<Quota*> members_;
  /// Of the members' evictions, when it was last balanced.
  double pace_ = 0;
  /// A member waits for room in it, so that nobody may pass.
  bool crowded_ = false;
  /// What cannot be evicted has left no room under the cap for a long time.
  bool is_blocked_ = false;
  Timer balance_;
};

}  // namespace pagelend::pager

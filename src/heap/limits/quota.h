#pragma once

#include <algorithm>
#include <deque>
#include <memory>

#include "core/base/lifetime.h"
#include "core/memory/resident_set.h"
#include "heap/limits/allocation.h"

namespace pagelend::pager {

class Quota;
class Reservation;

/// Pages charged to a job and not yet resident. What is not spent goes back.
class Charge {
 public:
  Charge() = default;
  Charge(Quota& quota, size_t pages) : quota_(&quota), pages_(pages) {}
  Charge(Charge&& other) noexcept : quota_(other.quota_), pages_(std::exchange(other.pages_, 0)) {}
  Charge& operator=(Charge other) noexcept {
    std::swap(quota_, other.quota_);
    std::swap(pages_, other.pages_);
    return *this;
  }
  ~Charge();

  size_t pages() const { return pages_; }
  Charge split_off(size_t pages);
  Charge split_off_one() { return split_off(1); }
  /// It is of the same job.
  void add(Charge other) { pages_ += std::exchange(other.pages_, 0); }
  /// The page is now resident, and Residency releases it.
  void spend_one();

 private:
  Quota* quota_ = nullptr;
  size_t pages_ = 0;
};

/// One job's part of the node's memory, held under the caps of its allocations.
class Quota {
 public:
  using Charged = std::function<void(Charge)>;
  using Caps = std::vector<std::shared_ptr<Allocation>>;

  Quota(Memory& memory, ResidentSet& resident, Caps caps);
  Quota(const Quota&) = delete;
  Quota& operator=(const Quota&) = delete;
  ~Quota();

  /// The ledger of the whole node.
  Memory& memory() const { return memory_; }
  Tenant& tenant() { return tenant_; }
  /// The most that the job can have: its lowest cap when it started, or the node's limit.
  size_t limit() const { return limit_; }
  bool counts_mappings() const { return std::ranges::any_of(caps_, &Allocation::counts_mappings); }
  /// What is not charged takes much of a cap, and leaves less than the node could give.
  bool is_squeezed() const;
  const Tuning& tuning() const { return tuning_; }
  /// The most to ask for at once.
  size_t longest_run() const { return tuning_.longest_run; }
  size_t held() const { return held_ - asked_; }
  /// A cgroup's cap rises when its other programs shrink. This is the highest that has applied.
  size_t highest_limit() const { return highest_limit_; }
  size_t peak() const { return peak_; }
  /// Not part of `peak`. See Memory::excess.
  size_t peak_excess() const { return peak_excess_; }

  /// What a Reservation could have, with a margin before anything would be evicted.
  size_t spare() const { return room() - std::min(room(), margin()); }
  /// The node or one of the job's caps is evicting, or about to.
  bool is_short() const { return room() < margin() / 3 * 2; }
  /// Memory that cannot be paged is charged for up to seven eighths of the node and of each cap, so
  /// that something is left to page in. Gives what firm Reservations leave of that, but for `mine`.
  size_t room_for_firm(size_t mine = 0) const;
  /// The node's part in that. With the tables, such memory leaves a sixteenth of it.
  size_t room_for_firm_on_node(size_t mine = 0) const;
  /// Pages of files that are left with the kernel.
  struct Files {
    size_t mapped = 0;
    /// Of all jobs' mappings of those files that this job pays for.
    size_t owed = 0;
  };
  void change_files(Files before, Files next);
  /// They take at most three quarters of the node and of each cap, so all can be charged for, and
  /// some other memory that cannot be paged too.
  bool can_charge_files() const;
  /// Reserved pages that no anonymous memory takes up. It reads /proc.
  size_t unused_reserved() const;

  /// Empty if there is no room now.
  Charge try_charge(size_t pages);
  /// Takes a page of any job's charge on this node, if its own caps have room for that now.
  Charge try_take_over(Charge& other);
  /// Calls `charged` once there is room, perhaps before returning, unless the quota is destroyed.
  /// An `urgent` charge, for which a thread waits, goes ahead of read-ahead's.
  void charge(size_t pages, Charged charged, bool urgent = false);
  void force_charge(size_t pages);
  void charge_unbidden(size_t pages);
  void release(size_t pages);
  /// Changes a charge for memory outside the pager from `pages` to `next`.
  void change_unpaged(size_t pages, size_t next);

  /// A frozen process holds pages and cannot evict them, as under a debugger. While the job has
  /// one, its other processes get a little room beyond its caps, since the frozen one may wait for
  /// them.
  void add_frozen(ptrdiff_t processes) { frozen_ += static_cast<size_t>(processes); }

  /// What the job's processes have last counted of their pages without access.
  size_t hidden_bytes = 0;
  /// What is charged for those that cannot evict at present.
  size_t parked_pages = 0;
  /// All that those have, charged or not.
  size_t parked_size = 0;

 private:
  friend class Allocation;
  friend class Reservation;

  struct Waiter {
    size_t pages;
    Charged charged;
    bool urgent;
    Time since;
  };

  size_t room() const;
  size_t margin() const { return tuning_.unreserved; }
  size_t evictable() const { return tenant_.staying() + tenant_.leaving() + asked_; }
  /// The evictable pages that it may have whatever its caps say.
  size_t own_floor() const { return frozen_ > 0 ? std::max(limit_ / 8, 4 * longest_run()) : 0; }
  void reserve(size_t pages);
  void unreserve(size_t pages);
  void make_firm(size_t pages);
  void change_firm(size_t pages, size_t next);
  bool revoke_a_reservation();
  bool fits(size_t pages) const;
  bool is_next(size_t pages) const;
  void count(size_t pages);
  void ask_node(size_t pages, Charged charged, bool urgent);
  void serve_waiters();
  void call_for_room();

  Memory& memory_;
  ResidentSet& resident_;
  Caps caps_;
  size_t limit_;
  Tuning tuning_{limit_};
  size_t highest_limit_ = limit_;
  Tenant tenant_;
  /// Includes what has been asked of the node.
  size_t held_ = 0;
  size_t asked_ = 0;
  /// Since the last charge that found room.
  size_t unbidden_ = 0;
  size_t frozen_ = 0;
  /// The part of `held_` that is in firm Reservations.
  size_t firm_ = 0;
  Files files_;
  size_t peak_ = 0;
  size_t peak_excess_ = 0;
  std::deque<Waiter> waiters_;
  std::vector<Reservation*> reservations_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager

#pragma once

#include <optional>
#include <span>

#include "agent/reclaim.h"

namespace pagelend::agent {

/// Takes pages out of this process. The agent's thread only, holding Process::layout.
///
/// A page is moved away in one step, which causes no event, and which the kernel refuses while a
/// device is writing to it. One that cannot be moved is dropped if it is clean. If it is dirty, it
/// is write-protected, copied and reclaimed, which the kernel refuses too. Nothing here waits for a
/// page to be fetched.
class Eviction {
 public:
  explicit Eviction(int userfaultfd);

  /// The orders are sorted by address.
  void carry_out(std::span<job::Order> orders);
  /// The same by moves alone.
  void move_out(std::span<job::Order> orders);

 private:
  enum class Half : uint8_t { gone, was_missing, stays, busy, unmovable };

  void take_by_halves(job::Order& order, bool first_is_gone);
  Half take_half(job::Order& order, Range half);
  Half move_half(job::Order& order, Range half);
  Half take_unmovable(job::Order& order, Range half);
  Half reclaim(job::Order& order, Range half, bool held);
  Half keep_freed(job::Order& order, Range half);
  Half drop(job::Order& order, Range half);
  long move(Range range, job::Order::Task task, size_t offset);
  long make_exclusive(Range half) const;
  void empty_staging() const;
  bool is_paged(Range range) const;
  long protect(Range range, bool wanted) const;
  bool copy_out(Range range, size_t offset) const;

  int userfaultfd_;
  long memory_;
  Holder holder_;
  size_t staged_bytes_ = 0;
  /// Each is found out, or done, at most once a batch.
  std::optional<bool> has_lasting_pins_;
  bool queues_emptied_ = false;
  bool moves_only_ = false;
};

}  // namespace pagelend::agent

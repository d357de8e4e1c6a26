#pragma once

#include <span>

#include "agent/system.h"

namespace pagelend::agent {

/// Takes pages out of this process. The agent's thread only, holding Process::layout.
///
/// A page is moved away in one step, which causes no event, and which the kernel refuses while a
/// device is writing to it. One that cannot be moved is dropped, after it has been write-protected
/// and copied if it is dirty. Nothing here ever waits for a page.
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
  long move(Range range, job::Order::Task task, size_t offset);
  long make_exclusive(Range half) const;
  bool is_moved(const job::Order& order) const;
  void empty_staging() const;
  bool is_paged(Range range) const;
  bool protect(Range range) const;
  bool copy_out(Range range, size_t offset) const;

  int userfaultfd_;
  long memory_;
  size_t staged_bytes_ = 0;
  bool moves_only_ = false;
};

}  // namespace pagelend::agent

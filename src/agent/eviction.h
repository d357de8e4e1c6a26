#pragma once

#include <span>

#include "agent/system.h"

namespace pagelend::agent {

/// Takes pages out of this process. The agent's thread only, holding Process::layout.
///
/// A clean page is write-protected, so it is simply dropped. A dirty page is moved away in one
/// step, which the kernel refuses while a device is writing to it. Where it cannot be moved, it is
/// write-protected, copied and dropped. Nothing here ever waits for a page.
class Eviction {
 public:
  explicit Eviction(int userfaultfd);

  /// The orders are sorted by address.
  void carry_out(std::span<job::Order> orders);
  /// Causes no event, and needs no lock. A page that cannot be moved is kept.
  void move_out(std::span<job::Order> orders);

 private:
  enum class Half : uint8_t { gone, was_missing, stays, busy };

  void take_by_halves(job::Order& order, bool first_is_gone);
  Half take_half(const job::Order& order, Range half);
  long move(Range range, size_t offset);
  long make_exclusive(Range half) const;
  bool is_moved(const job::Order& order) const;
  void empty_staging() const;
  bool protect(Range range) const;
  bool copy_out(Range range, size_t offset) const;
  void drop(std::span<job::Order*> orders);

  int userfaultfd_;
  long memory_;
  long pidfd_;
  bool staged_ = false;
  bool moves_only_ = false;
};

}  // namespace pagelend::agent

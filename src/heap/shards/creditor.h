#pragma once

#include "heap/limits/quota.h"
#include "heap/shards/credit.h"

namespace pagelend::pager {

/// Charges pages ahead of a process's shards' need, so that room is made before they ask.
class Creditor {
 public:
  Creditor(Quota& quota, Credit& credit) : quota_(quota), credit_(credit) {}

  /// It has the credit, and what shards have taken of that and the loop has not heard of.
  Charge& charge() { return charge_; }
  /// Keeps about this many pages at hand.
  void grant(size_t pages);
  /// Gives back what no shard has taken, or all if they have dropped their work.
  void recall(bool is_all_unused);

 private:
  void ask(size_t pages, size_t& asked);
  void add(Charge more);

  Quota& quota_;
  Credit& credit_;
  Charge charge_{quota_, 0};
  bool is_wanted_ = false;
  size_t asked_urgently_ = 0;
  size_t asked_ahead_ = 0;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager

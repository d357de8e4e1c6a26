#pragma once

#include <map>

#include "core/owner/lent_copies.h"

namespace pagelend {

/// Asks mirrors to become the lenders of a set's lost pages, which then never pass their owner.
/// Each run is tried once after a loss. What is still a hole after that is refilled.
class Adoptions {
 public:
  /// `refused` hears how many pages are left to the refill.
  Adoptions(Borrowing& borrowing, const SetId& set, const LentCopies& copies,
            std::function<void(size_t pages)> refused);

  /// Takes those of the holes out that it asks for, now or already. They are in order.
  void take(std::vector<PageIndex>& holes);
  void answered(const AdoptedReplicas& reply);
  /// It should be given no more for now. So answers set its pace.
  bool is_busy() const;

  void try_again() { tried_.clear(); }
  void try_again(PageIndex index) {
    if (index / kRunPages < tried_.size()) tried_[index / kRunPages] = false;
  }

 private:
  struct Request {
    uint32_t pages = 0;
    Time sent;
  };

  void give_up_late();

  Borrowing& borrowing_;
  SetId set_;
  const LentCopies& copies_;
  std::function<void(size_t)> refused_;
  std::vector<bool> tried_;
  /// By run.
  std::map<uint32_t, Request> requests_;
  Timer expire_;
};

}  // namespace pagelend

#pragma once

#include "core/memory/resident_set.h"
#include "volume/log.h"

namespace pagelend::volume {

/// The node's memory for one volume's tables, from when its map is being read. All volumes' tables
/// beyond half of that memory are an excess, so that the rest stays of use.
class TableCharge {
 public:
  TableCharge(Resources& resources, ResidentSet& resident)
      : resources_(resources),
        resident_(resident),
        charge_more_(resources.timers, [this] { settle(); }) {}
  TableCharge(const TableCharge&) = delete;
  TableCharge& operator=(const TableCharge&) = delete;
  ~TableCharge();

  /// What there is no room for at once is charged as room is made.
  void set(size_t pages);
  /// Calls `charged` when that is done, perhaps before returning.
  void add_page(std::function<void()> charged);

 private:
  void settle();
  void count(ptrdiff_t pages);

  Resources& resources_;
  ResidentSet& resident_;
  size_t wanted_ = 0;
  size_t charged_ = 0;
  size_t overlooked_ = 0;
  bool awaits_room_ = false;
  std::vector<std::function<void()>> waiters_;
  Timer charge_more_;
  Lifetime lifetime_;
};

}  // namespace pagelend::volume

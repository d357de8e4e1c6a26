#pragma once

#include <map>

#include "heap/limits/table_budget.h"
#include "store/patches.h"

namespace pagelend::pager {

/// Finds a dirty page's twin: the same content, which a relative by fork has evicted already. The
/// page then takes that one's slot, and so is written and lent once.
class Twins {
 public:
  /// It remembers up to `most` pages, and keeps their slots meanwhile.
  Twins(Timers& timers, Patches& slots, TableBudget::Account& tables, size_t most);

  /// A process holds this from when it shares dirty pages. With fewer than two, all is forgotten.
  std::shared_ptr<void> join();
  /// Gives a slot with one more reference. Without a twin that comes from `store`, which gives one
  /// of the Scratch's own.
  Patches::Slot find_or(Bytes page, const std::function<Patches::Slot()>& store);
  bool empty() const { return known_.empty(); }

 private:
  /// The start of its SHA-256.
  using Digest = std::array<uint64_t, 2>;

  void forget_one();
  void forget_some();

  Patches& slots_;
  TableBudget::Account& tables_;
  size_t most_;
  size_t members_ = 0;
  std::map<Digest, Patches::Slot> known_;
  Timer forget_;
};

}  // namespace pagelend::pager

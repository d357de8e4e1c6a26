#pragma once

#include "core/directory/home.h"
#include "core/directory/pins.h"
#include "core/directory/shared_set.h"

namespace pagelend {

/// A node's three parts in sharing: it is the home of some entries, the provider of some runs, and
/// a reader of the sets that are open on it. It outlives those sets.
class Directory {
 public:
  /// `members` is as `homes_of` needs it, and outlives the directory.
  Directory(Borrowing& borrowing, Refill& refill, ResidentSet& resident, Lender& lender,
            const std::vector<Peer>& members, Duration epoch);

  void members_changed() {
    holdings_.members_changed();
    pins_.members_changed();
  }
  Pins& pins() { return pins_; }

  /// `set` comes from Layout::id_of. Wherever it is opened, it has the same content and its cipher
  /// the same key.
  std::unique_ptr<SharedSet> open(const SetId& set, std::unique_ptr<PageCipher> cipher,
                                  std::unique_ptr<SharedContent> content, Label label);

  const DirectoryCounters& counters() const { return counters_; }
  SharedSetReports report() const;

 private:
  Borrowing& borrowing_;
  Refill& refill_;
  Homes homes_;
  Duration epoch_;
  DirectoryCounters counters_;
  KeptRuns kept_runs_;
  Home home_;
  Holdings holdings_;
  Pins pins_;
  std::map<SetId, std::unique_ptr<Share>> shares_;
  SharedSet::Readers readers_;
  uint32_t last_reader_ = 0;
};

}  // namespace pagelend

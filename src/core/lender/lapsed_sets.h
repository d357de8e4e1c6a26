#pragma once

#include <map>

#include "core/base/timers.h"
#include "core/lender/hosted_pages.h"

namespace pagelend {

/// The sets whose lease has run out. Their pages stay until their memory is needed. An owner that
/// comes back has heard of none that went meanwhile, so it is told then.
class LapsedSets {
 public:
  using Tell = std::function<void(const HostedPages::Key&)>;

  LapsedSets(Timers& timers, HostedPages& pages, Tell tell_dropped);
  LapsedSets(const LapsedSets&) = delete;
  LapsedSets& operator=(const LapsedSets&) = delete;
  ~LapsedSets() { pages_.erasing = nullptr; }

  /// No page is added to the set while it is here. Both say whether they changed anything.
  bool add(const SetId& set);
  bool revive(const SetId& set);
  void forget(const SetId& set);

  /// Of the sets that have been here for at least that long.
  size_t pages(Duration lapsed_for) const;
  /// One of those pages. Whole runs go in turn, from the set's end, which suits its owner's disk.
  std::optional<HostedPages::Key> next_to_go(Duration lapsed_for);

 private:
  /// As in RunMask.
  using Gone = RunTable<uint32_t>;
  struct Lapsed {
    Gone gone;
    /// The run whose pages go now.
    uint32_t going = 0;
    Time since;
  };

  void tell_some();

  Timers& timers_;
  HostedPages& pages_;
  Tell tell_dropped_;
  std::map<SetId, Lapsed> lapsed_;
  std::multimap<SetId, Gone> untold_;
  Timer timer_;
};

}  // namespace pagelend

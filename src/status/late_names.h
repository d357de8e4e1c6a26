#pragma once

#include "config/name_lookups.h"
#include "os/event_loop.h"

namespace pagelend {

/// Goes on looking up the hosts that had no address at the start, as happens when machines
/// return before their name server does.
class LateNames {
 public:
  using Found = std::function<void(size_t still_unknown)>;

  /// Fills the addresses into `hosts`, and then calls `found`.
  LateNames(EventLoop& loop, std::vector<Host>& hosts, Found found);

 private:
  void look_later();
  void look();

  std::vector<Host>& hosts_;
  Found found_;
  Duration pause_ = 1s;
  Timer look_;
  std::unique_ptr<NameLookups> lookups_;
};

}  // namespace pagelend

#pragma once

#include "config/name_lookups.h"
#include "os/event_loop.h"

namespace pagelend {

/// Goes on looking up the hosts that had no address at the start, as happens when machines
/// return before their name server does. It also looks up those that are absent, since they may
/// have moved.
class LateNames {
 public:
  using Found = std::function<void(size_t still_unknown)>;
  using IsAbsent = std::function<bool(const Address&)>;

  /// Fills the addresses into `hosts`, and then calls `found`.
  LateNames(EventLoop& loop, std::vector<Host>& hosts, Found found, IsAbsent is_absent = {});

 private:
  void look_later();
  void look();

  std::vector<Host>& hosts_;
  Found found_;
  IsAbsent is_absent_;
  /// The hosts, as far as the present look-ups have found them.
  std::vector<Host> fresh_;
  Duration pause_ = 1s;
  Timer look_;
  std::unique_ptr<NameLookups> lookups_;
};

}  // namespace pagelend

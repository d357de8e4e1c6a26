#include "status/late_names.h"

#include <algorithm>

namespace pagelend {
namespace {

/// Some names never resolve, and every node asks for them.
constexpr Duration kLongestPause = 30s;
constexpr Duration kBetweenFills = 500ms;

bool is_unknown(const Host& host) { return host.address.host == 0; }

}  // namespace

LateNames::LateNames(EventLoop& loop, std::vector<Host>& hosts, Found found, IsAbsent is_absent)
    : hosts_(hosts),
      found_(std::move(found)),
      is_absent_(std::move(is_absent)),
      look_(loop.timers(), [this] { look(); }) {
  look_later();
}

void LateNames::look_later() {
  if (!is_absent_ && std::ranges::none_of(hosts_, is_unknown)) return;
  look_.start_in(pause_);
  pause_ = std::min(2 * pause_, kLongestPause);
}

void LateNames::look() {
  if (!lookups_) {
    fresh_ = hosts_;
    for (Host& host : fresh_) {
      if (is_absent_ && is_absent_(host.address)) host.address.host = 0;
    }
    lookups_ = std::make_unique<NameLookups>(fresh_);
  }
  const bool is_over = lookups_->fill(fresh_, {});
  bool has_news = false;
  for (size_t number = 0; number < hosts_.size(); ++number) {
    // A name server that is down takes no address away.
    if (is_unknown(fresh_[number]) || fresh_[number].address == hosts_[number].address) continue;
    hosts_[number].address = fresh_[number].address;
    has_news = true;
  }
  if (has_news) found_(static_cast<size_t>(std::ranges::count_if(hosts_, is_unknown)));
  if (!is_over) return look_.start_in(kBetweenFills);
  lookups_.reset();
  look_later();
}

}  // namespace pagelend

#include "status/late_names.h"

#include <algorithm>

namespace pagelend {
namespace {

/// Some names never resolve, and every node asks for them.
constexpr Duration kLongestPause = 30s;
constexpr Duration kBetweenFills = 500ms;

bool is_unknown(const Host& host) { return host.address.host == 0; }

}  // namespace

LateNames::LateNames(EventLoop& loop, std::vector<Host>& hosts, Found found)
    : hosts_(hosts), found_(std::move(found)), look_(loop.timers(), [this] { look(); }) {
  look_later();
}

void LateNames::look_later() {
  if (std::ranges::none_of(hosts_, is_unknown)) return;
  look_.start_in(pause_);
  pause_ = std::min(2 * pause_, kLongestPause);
}

void LateNames::look() {
  if (!lookups_) lookups_ = std::make_unique<NameLookups>(hosts_);
  const auto before = std::ranges::count_if(hosts_, is_unknown);
  const bool is_over = lookups_->fill(hosts_, {});
  const auto unknown = std::ranges::count_if(hosts_, is_unknown);
  if (unknown < before) found_(static_cast<size_t>(unknown));
  if (!is_over) return look_.start_in(kBetweenFills);
  lookups_.reset();
  look_later();
}

}  // namespace pagelend

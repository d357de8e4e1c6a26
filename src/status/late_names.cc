#include "status/late_names.h"

#include "config/resolve.h"

namespace pagelend {
namespace {

/// Some names never resolve, and every node asks for them.
constexpr Duration kLongestPause = 30s;

bool is_unknown(const Host& host) { return host.address.host == 0; }

}  // namespace

LateNames::LateNames(EventLoop& loop, std::vector<Host>& hosts, Found found)
    : loop_(loop),
      hosts_(hosts),
      found_(std::move(found)),
      look_(loop.timers(), [this] { look(); }),
      workers_(loop.timers(), 1, "pagelend-names") {
  look_later();
}

void LateNames::look_later() {
  if (std::ranges::none_of(hosts_, is_unknown)) return;
  look_.start_in(pause_);
  pause_ = std::min(2 * pause_, kLongestPause);
}

void LateNames::look() {
  auto done = lifetime_.guard([this](const std::vector<Host>& hosts) { take(hosts); });
  workers_.run([this, done, hosts = hosts_]() mutable {
    for (Host& host : hosts) {
      if (is_unknown(host) && !ending_) host.address.host = look_up(host);
    }
    loop_.post([done, hosts]() mutable { done(hosts); });
  });
}

void LateNames::take(const std::vector<Host>& hosts) {
  const auto unknown = std::ranges::count_if(hosts, is_unknown);
  if (unknown < std::ranges::count_if(hosts_, is_unknown)) {
    hosts_ = hosts;
    found_(static_cast<size_t>(unknown));
  }
  look_later();
}

}  // namespace pagelend

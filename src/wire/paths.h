#pragma once

#include <tsl/robin_map.h>

#include <limits>

#include "core/base/types.h"

namespace pagelend {

/// By this machine's routes, or Ethernet's if there is none. Sends nothing.
int mtu_towards(const Address& peer);

/// Remembers for some seconds how long a UDP packet to each host may be.
class Paths {
 public:
  /// Call it when the kernel has refused a datagram: a router may have told it a smaller MTU.
  void forget() { expires_ = {}; }

  /// It does not look if `bytes` fit any route.
  size_t room_for(size_t bytes, const Address& peer, Time now);

  /// For networks that drop longer packets in silence.
  int most_mtu = std::numeric_limits<int>::max();

 private:
  tsl::robin_map<uint32_t, int> mtus_;
  Time expires_{};
};

}  // namespace pagelend

#pragma once

#include <vector>

#include "core/base/types.h"

namespace pagelend {

/// Room that a lender has promised to owners who are about to push. A promise lapses within a few
/// round trips, so an owner that dies or changes its mind blocks nothing.
class Reservations {
 public:
  /// Promises the owner what is left of `room`, up to `wanted`, in place of its last promise.
  size_t grant(const Peer& owner, size_t wanted, size_t room, Time now);
  /// Pages of the owner have arrived.
  void used(const Peer& owner, size_t pages);

 private:
  struct Promise {
    Peer owner;
    size_t pages;
    Time end;
  };

  std::vector<Promise> promises_;
};

}  // namespace pagelend

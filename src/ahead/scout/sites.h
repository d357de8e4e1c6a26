#pragma once

#include <algorithm>
#include <array>

#include "core/base/types.h"

namespace pagelend::ahead {

/// Keeps an account for each instruction at which a thread stalls. In one program, a stall at one
/// is followed by many misses that a run can find, and a stall at another by none. `price` is the
/// work that a find is worth.
class Sites {
 public:
  /// Each refusal earns a little, so a run is tried now and then.
  bool may_run(uint64_t site, Duration price) {
    if (credit_of(site) >= Duration::zero()) return true;
    earn(site, price / kTrialDivisor, price);
    return false;
  }

  void earn(uint64_t site, Duration amount, Duration price) {
    Duration& credit = credit_of(site);
    credit = std::clamp(credit + amount, -kMaxDebt * price, kMaxCredit * price);
  }

 private:
  static constexpr int kTrialDivisor = 8;
  /// In finds. Credit carries a site through many runs in a row that find nothing.
  static constexpr int kMaxCredit = 256;
  static constexpr int kMaxDebt = 8;

  Duration& credit_of(uint64_t site) { return credits_[mix(site) % credits_.size()]; }

  std::array<Duration, 256> credits_{};
};

}  // namespace pagelend::ahead

#pragma once

#include <deque>

#include "admin/protocol.h"
#include "core/base/types.h"

namespace pagelend {

/// What the live page shows: the latest status of a cluster, and how it came to be.
class History {
 public:
  static constexpr size_t kMaxSamples = 450;

  void add(Json status, Time now);

  /// Null before the first call of `add`.
  const Json& latest() const { return latest_; }
  Json for_page() const;

 private:
  Json latest_;
  Json jobs_;
  Time latest_time_{};
  std::deque<Json> samples_;
};

}  // namespace pagelend

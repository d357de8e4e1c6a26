#pragma once

#include <vector>

#include "volume/commit_id.h"

namespace pagelend::volume {

/// How a volume's file came to its commit, within the generation. Each run of a node skips a random
/// stretch of numbers before its first commit. So two copies that go separate ways use different
/// numbers, and neither can pass for the other's successor by counting further. A skip ends at a
/// number that grows with the date, so the copy that was written last has counted furthest.
struct Past {
  /// The numbers above `after`, up to and including `last`.
  struct Skip {
    uint64_t after = 0;
    uint64_t last = 0;

    static auto fields(auto& self) { return std::tie(self.after, self.last); }
  };
  static constexpr size_t kMaxSkips = 128;

  /// If set, the commits after `unverified_after` were made on a copy that nobody had vouched for.
  bool unverified = false;
  uint64_t unverified_after = 0;
  /// The oldest first.
  std::vector<Skip> skips;

  /// Whether `other` is `last`, or a state that came before it.
  bool leads_through(CommitId other, CommitId last) const;
  /// The commit before this one in its generation, or else this one.
  CommitId before(CommitId id) const;
  /// Gives the last number that is skipped. `date` counts from 1970.
  uint64_t skip_after(uint64_t commit, Duration date, Random& random);

  static auto fields(auto& self) {
    return std::tie(self.unverified, self.unverified_after, self.skips);
  }
};

}  // namespace pagelend::volume

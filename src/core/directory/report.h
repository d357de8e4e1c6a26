#pragma once

#include <map>
#include <set>
#include <string>

#include "core/base/types.h"

namespace pagelend {

/// Since the node started.
struct DirectoryCounters {
  /// Requests for a shared page that were sent to a provider.
  uint64_t fetches = 0;
  /// Those that the provider could not meet: it lacked the page, or never answered.
  uint64_t wasted_fetches = 0;
  /// Shared pages that came from a provider, and those of them that took more than one round trip.
  uint64_t arrived = 0;
  uint64_t arrived_indirectly = 0;
  /// Shared pages that came from this node's disk, for a job or to be loaded.
  uint64_t from_disk = 0;
  uint64_t lookups = 0;
  /// Pages that this node put into the cluster's memory: from its disk, and as extra copies.
  uint64_t loaded = 0;
  uint64_t copied = 0;
  uint64_t served = 0;
  /// Pages that providers were told to drop, because others have them too.
  uint64_t surplus_dropped = 0;
};

/// A set's name, for people.
struct Label {
  static constexpr uint32_t kAllUsers = UINT32_MAX;
  static constexpr size_t kMaxPathBytes = 128;

  /// The end of its file's path. Empty if that is not known.
  std::string path;
  /// Who may see it, beside root.
  uint32_t user = kAllUsers;

  void learn(const Label& other) {
    if (!other.path.empty() && other.path.size() <= kMaxPathBytes) *this = other;
  }
  static auto fields(auto& self) { return std::tie(self.path, self.user); }
};

/// One node's part in one shared set, in pages. The parts of all nodes add up to the whole.
struct SharedSetReport {
  Label label;
  /// 1 if it is open on this node.
  uint32_t readers = 0;
  /// What this node holds for others: as a lender, and in its own memory as a reader.
  uint64_t hosted = 0;
  uint64_t kept = 0;
  /// What it hosts of a set that is pinned.
  uint64_t pinned = 0;
  /// Of the sections for which this node is the first home: pages with at least one copy, further
  /// copies that their popularity calls for, and copies beyond those.
  uint64_t in_memory = 0;
  uint64_t popular_copies = 0;
  uint64_t surplus_copies = 0;
  /// Every provider that this node's entries name.
  std::set<Peer> named;
};

/// `Layout(id).pages()` is a set's size.
using SharedSetReports = std::map<SetId, SharedSetReport>;

}  // namespace pagelend

#pragma once

#include "core/base/types.h"

namespace pagelend::volume {

/// Orders the saved states of all volumes that have had one name on one node. A generation begins
/// when a volume is created, and when its user accepts a loss. A root that has no id reads as
/// the zero id, which is older than all others.
struct CommitId {
  /// The commit number of a volume's deletion.
  static constexpr uint64_t kDeleted = UINT64_MAX;

  uint64_t generation = 0;
  uint64_t commit = 0;

  CommitId next() const { return {generation, commit + 1}; }
  bool deleted() const { return commit == kDeleted; }
  auto operator<=>(const CommitId&) const = default;
  static auto fields(auto& self) { return std::tie(self.generation, self.commit); }
};

/// A volume's file was taken from the node at this address when it had this commit.
struct Move {
  Address from;
  CommitId id;

  explicit operator bool() const { return from != Address{}; }
  bool operator==(const Move&) const = default;
  static auto fields(auto& self) { return std::tie(self.from, self.id); }
};

}  // namespace pagelend::volume

#pragma once

#include <string_view>

#include "store/checksum.h"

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

/// A hash of a volume's name, and its node's address.
struct Origin {
  uint64_t name = 0;
  Address address;

  static Origin of(std::string_view name, const Address& address) {
    return {checksum(std::as_bytes(std::span(name))) | 1U, address};
  }
  explicit operator bool() const { return name != 0; }
  bool operator==(const Origin&) const = default;
  static auto fields(auto& self) { return std::tie(self.name, self.address); }
};

/// A volume's file was taken from another node when it had this commit. If its root had no origin,
/// `from` has no address.
struct Move {
  Origin from;
  CommitId id;

  explicit operator bool() const { return static_cast<bool>(from); }
  bool operator==(const Move&) const = default;
  static auto fields(auto& self) { return std::tie(self.from, self.id); }
};

}  // namespace pagelend::volume

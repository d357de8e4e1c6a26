#pragma once

#include "core/epochs/roster.h"

namespace pagelend {

/// A roster is copied in parts of this many members.
inline constexpr size_t kMembersInPart = 576;

/// A bit for each of some things, without the zero bytes at the end.
struct Bits {
  std::vector<uint8_t> bytes;

  bool operator[](uint64_t at) const {
    return at / 8 < bytes.size() && (bytes[at / 8] >> at % 8 & 1U) != 0;
  }
  void set(size_t at) {
    bytes.resize(std::max(bytes.size(), at / 8 + 1));
    bytes[at / 8] |= 1U << at % 8;
  }
  static auto fields(auto& self) { return std::tie(self.bytes); }
};

/// Nearby ports of one host, or nearby hosts with one port.
struct AddressBlock {
  Address first;
  bool of_hosts = false;
  /// Which of the addresses from the first on are in.
  Bits present;
  static auto fields(auto& self) { return std::tie(self.first, self.of_hosts, self.present); }
};

/// A roster without its boots, which are most of its bytes. A node that has met the members before,
/// as both sides of a partition have, rebuilds the roster from it and copies nothing.
struct RosterOutline {
  struct Part {
    Address first;
    uint64_t digest = 0;
    Bits doubted;
    static auto fields(auto& self) { return std::tie(self.first, self.digest, self.doubted); }
  };

  std::vector<AddressBlock> addresses;
  std::vector<Part> parts;

  static auto fields(auto& self) { return std::tie(self.addresses, self.parts); }
};

/// The members of one part, in the ring's order, and those of them that are doubted.
struct RosterSlice {
  std::vector<Peer> members;
  std::vector<Address> doubted;
  static auto fields(auto& self) { return std::tie(self.members, self.doubted); }
};

size_t parts_of(const Roster& roster);
RosterSlice slice_of(const Roster& roster, size_t part);
RosterOutline outline_of(const Roster& roster);

/// Each part of the outline, from the members and former members that `known` has. A part is empty
/// if one of its members is new to this node, or has restarted.
std::vector<RosterSlice> recall(const RosterOutline& outline, const Roster& known);

}  // namespace pagelend

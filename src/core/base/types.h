#pragma once

#include <array>
#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <random>
#include <span>
#include <tuple>
#include "abi/bytes.h"

namespace pagelend {

using namespace std::chrono_literals;

/// Monotonic time on one node. Times of different nodes are never compared.
using Time = std::chrono::steady_clock::time_point;
using Duration = std::chrono::nanoseconds;
inline constexpr Time kNever = Time::max();

/// Seeded by whoever drives the core. Never used for keys or boot ids.
using Random = std::mt19937_64;

/// A page's position in its set, which is also its position in the set's backing store.
using PageIndex = uint32_t;

/// Neighbours on disk are placed, looked up and repaired together, in aligned runs of this many.
inline constexpr PageIndex kRunPages = 32;

/// 128 bits that nobody else has. `Kind` keeps ids of different things apart.
template <class Kind>
struct Id {
  uint64_t high = 0;
  uint64_t low = 0;

  auto operator<=>(const Id&) const = default;
  explicit operator bool() const { return high != 0 || low != 0; }
  static auto fields(auto& self) { return std::tie(self.high, self.low); }
};

/// Drawn at random each time a daemon starts.
using BootId = Id<struct BootKind>;

/// Names a set of pages on lenders. A private set's id derives from its owner's boot id, and a
/// shared set's from its content.
using SetId = Id<struct SetKind>;

/// An IPv4 address and UDP port, in host byte order.
struct Address {
  uint32_t host = 0;
  uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
  static auto fields(auto& self) { return std::tie(self.host, self.port); }
};

/// One life of one node. A zero boot id stands for whichever daemon has the address now.
struct Peer {
  Address address;
  BootId boot;

  auto operator<=>(const Peer&) const = default;
  static auto fields(auto& self) { return std::tie(self.address, self.boot); }
};

/// Spreads the bits of `value`. The same on every node.
constexpr uint64_t mix(uint64_t value) {
  value = (value ^ (value >> 32U)) * 0x9e3779b97f4a7c15ULL;
  value = (value ^ (value >> 29U)) * 0xbf58476d1ce4e5b9ULL;
  return value ^ (value >> 32U);
}

/// The hash function for tables keyed by the types above.
struct Hash {
  size_t operator()(uint64_t value) const { return mix(value); }
  template <class Kind>
  size_t operator()(const Id<Kind>& id) const {
    return mix(id.high ^ mix(id.low));
  }
  size_t operator()(const Address& address) const {
    return mix((uint64_t{address.host} << 16U) | address.port);
  }
  size_t operator()(const Peer& peer) const { return (*this)(peer.address) ^ (*this)(peer.boot); }
};

}  // namespace pagelend

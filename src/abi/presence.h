#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace pagelend::ahead {

enum class Presence : uint8_t {
  /// The node does not page it, or it has no content. Only the kernel can tell.
  unknown,
  /// It is not in the process, or is about to leave.
  absent,
  present,
};

/// Two bits for each of the kernel's pages in one process. The daemon alone writes it. It is a
/// sparse file, of which only the used parts take memory.
struct PresenceMap {
  static constexpr unsigned kPageBits = 12;
  /// A leaf covers one aligned gigabyte of addresses.
  static constexpr unsigned kLeafBits = 30;
  static constexpr size_t kPagesOfLeaf = size_t{1} << (kLeafBits - kPageBits);
  static constexpr size_t kPagesOfByte = 4;
  static constexpr size_t kLeaves = 4096;
  static constexpr size_t kEntries = size_t{1} << (47 - kLeafBits);

  static size_t entry_of(uint64_t address) { return (address >> kLeafBits) % kEntries; }
  static size_t byte_of(uint64_t address) {
    return (address >> kPageBits) % kPagesOfLeaf / kPagesOfByte;
  }
  static unsigned shift_of(uint64_t address) { return (address >> kPageBits) % kPagesOfByte * 2; }

  [[gnu::always_inline]] Presence at(uint64_t address) const {
    const size_t leaf = directory[entry_of(address)].load(std::memory_order_relaxed);
    if (leaf == 0) return Presence::unknown;
    const unsigned byte = leaves[leaf][byte_of(address)].load(std::memory_order_relaxed);
    return static_cast<Presence>(byte >> shift_of(address) & 3U);
  }

  /// The leaf of each gigabyte, or 0.
  std::array<std::atomic<uint16_t>, kEntries> directory;
  std::array<std::array<std::atomic<uint8_t>, kPagesOfLeaf / kPagesOfByte>, kLeaves> leaves;
};

}  // namespace pagelend::ahead

#pragma once

#include <atomic>
#include <cstdint>

namespace pagelend::lines {

/// One aligned word that a process has written in a line of an absent page. A line has a few of
/// these, which are used in order. A thread changes both halves by one compare-and-swap, so it
/// holds no lock, and cannot change an edit that the daemon has sealed.
struct alignas(16) Edit {
  static constexpr size_t kOfLine = 4;
  static constexpr size_t kWordBytes = sizeof(uint64_t);

  /// The low bits of a head are the word's place in its line, and these two.
  static constexpr uint64_t kPlaceMask = 31;
  static constexpr uint64_t kUsed = 32;
  static constexpr uint64_t kSealed = 64;
  static constexpr unsigned kStateBits = 7;

  /// The head of an unused edit of the line with this tag, which has `turn_bits` below the line's
  /// number. The head has that number in the same place, and as much of the turn as fits.
  static constexpr uint64_t blank(uint64_t tag, unsigned turn_bits) {
    return tag >> turn_bits << turn_bits | (tag << kStateBits) % (uint64_t{1} << turn_bits);
  }

  /// Zero while the line takes no edits.
  std::atomic<uint64_t> head;
  std::atomic<uint64_t> value;
};

}  // namespace pagelend::lines

#pragma once

// What the loop and a process's own thread both do with a message's worth of lines.

#include <algorithm>

#include "core/owner/page_set.h"

namespace pagelend {

/// Says when a batch that is not full leaves.
class LinePace {
 public:
  /// A message costs both nodes as much as a hundred lines do. So a batch waits this long for more.
  /// See journal/decisions/mappers.md for this and the spacing.
  static constexpr Duration kLinger = 2ms;
  /// The same, for lines that are wanted soon.
  static constexpr Duration kShortLinger = 1ms;

  /// For a batch that has just got a line which is more than a guess.
  Time due(Urgency urgency, Time now) {
    if (urgency == Urgency::fault) return now;
    return next_turn_ = std::clamp(next_turn_ + kSpacing, now - kBurst, now + kShortLinger);
  }

 private:
  /// Those that are wanted soon leave at this interval, but after a pause some may go at once.
  static constexpr Duration kSpacing = 60us;
  static constexpr Duration kBurst = 8 * kSpacing;

  Time next_turn_{};
};

/// Calls `open` with the position in the request and the encrypted bytes of each line of an answer.
/// `place_of` says where it will write that line.
void for_each_line(size_t asked, Bytes payload, std::span<const uint8_t> missing, auto place_of,
                   auto open) {
  constexpr size_t kLinesAhead = 6;
  for (size_t at = 0, fetched = 0; at < asked; ++at) {
    // The job's cores have copies, which a plain prefetch would leave valid.
    for (; fetched < std::min(at + kLinesAhead, asked); ++fetched) {
      for (size_t part = 0; part < kLineBytes; part += 64)
        asm volatile("prefetchw (%0)" : : "r"(place_of(fetched) + part));
    }
    if (!missing.empty() && missing.front() == at) {
      missing = missing.subspan(1);
    } else if (payload.size() >= kEncryptedLineBytes) {
      open(at, payload.first(kEncryptedLineBytes));
      payload = payload.subspan(kEncryptedLineBytes);
    }
  }
}

}  // namespace pagelend

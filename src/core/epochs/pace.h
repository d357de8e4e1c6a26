#pragma once

#include "core/base/types.h"

namespace pagelend {

/// How many children a node has in the tree. Each costs it three messages an epoch, or four when it
/// is slow, and four levels hold 11,110 nodes.
inline constexpr size_t kFanOut = 10;

/// Every timer of the protocol, as a part of the epoch's length.
struct Pace {
  Duration epoch;

  /// How long a message may go unanswered before it is sent again.
  Duration patience() const { return epoch / 16; }
  /// The longest that a coordinator waits for reports.
  Duration gathering() const { return epoch / 2; }
  /// How much sooner reports are due with each level of the tree.
  Duration level() const { return epoch / 24; }
  /// The time between one successor's turn and the next.
  Duration stagger() const { return epoch / 16; }
  /// The length of an epoch that is cut short, because nodes have joined.
  Duration hurried() const { return epoch / 4; }
  /// How long a plan lasts before a node renews it by itself.
  Duration renewal() const { return epoch + epoch / 4; }
};

}  // namespace pagelend

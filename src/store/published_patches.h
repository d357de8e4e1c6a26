#pragma once

#include "core/base/published_words.h"
#include "store/patch.h"

namespace pagelend {

/// A job's patches and their bases, for any thread to read where they lie. Only the loop writes,
/// and nobody waits.
///
/// A reader must know that the slot has kept its content from before `base_of` until after `copy`.
class PublishedPatches {
 public:
  using Slot = PageIndex;
  /// The base of a patch that is alone.
  static constexpr Slot kZeros = Slot{1} << 31U;
  /// A lower slot has no patch, and is its own base.
  static constexpr Slot kFirstSlot = kZeros / 16 * 15;

  PublishedPatches() = default;
  explicit PublishedPatches(Bytes key) : sketcher(key) {}

  Slot base_of(Slot slot) const {
    return slot < kFirstSlot ? slot : static_cast<Slot>(words_[word_of(slot)]);
  }
  /// The patch to that base, which may be empty. Nothing if the slot has got another base, or the
  /// patch has just been moved.
  std::optional<Bytes> copy(Slot slot, Slot base, Patch::Room& room) const;

  // The rest is for the loop.

  /// Before the old base gets other content, and before the patch goes.
  void set_base(Slot slot, Slot base) { words_.set(word_of(slot), base); }
  /// Before other bytes are written where it was. That memory must stay mapped.
  void set_patch(Slot slot, Bytes packed);
  Bytes patch_of(Slot slot) const;
  void expect(Slot slot) const { words_.expect(word_of(slot)); }

  const Sketcher sketcher;

 private:
  /// The next word has the patch's address and length.
  static uint32_t word_of(Slot slot) { return 2 * (slot - kFirstSlot); }

  PublishedWords words_;
};

}  // namespace pagelend

#include "store/published_patches.h"

#include <cstring>

#include "core/base/check.h"
#include "core/kept/record.h"

namespace pagelend {
namespace {

constexpr unsigned kAddressBits = 48;

/// The loop may be writing there, which the caller finds out afterwards. A sanitizer would take
/// `memcpy` for a race.
void copy_unsteady(Bytes from, std::byte* to) {
  const std::byte* next = from.data();
  size_t bytes = from.size();
  asm volatile("rep movsb" : "+D"(to), "+S"(next), "+c"(bytes) : : "memory");
}

}  // namespace

// While its slot lasts, a patch never returns to a place that it has left.
std::optional<Bytes> PublishedPatches::copy(Slot slot, Slot base, Patch::Room& room) const {
  const Bytes packed = patch_of(slot);
  copy_unsteady(packed, room.data());
  if (patch_of(slot).data() != packed.data() || base_of(slot) != base) return std::nullopt;
  return Bytes(room).first(packed.size());
}

void PublishedPatches::set_patch(Slot slot, Bytes packed) {
  const auto address = reinterpret_cast<uintptr_t>(packed.data());
  PL_CHECK(address >> kAddressBits == 0 && packed.size() <= sizeof(Patch::Room));
  words_.set(word_of(slot) + 1, address | packed.size() << kAddressBits);
  kept::in_order();
}

Bytes PublishedPatches::patch_of(Slot slot) const {
  const uint64_t word = slot < kFirstSlot ? 0 : words_[word_of(slot) + 1];
  const uintptr_t address = word & ((uint64_t{1} << kAddressBits) - 1);
  return {reinterpret_cast<const std::byte*>(address),  // NOLINT(*-int-to-ptr)
          word >> kAddressBits};
}

}  // namespace pagelend

#pragma once

#include <cstdint>

namespace pagelend {

/// What the replacement policy remembers of a page. A front door keeps one beside each page,
/// resident or not, starts it zeroed and leaves its content to ResidentSet.
struct [[gnu::packed]] PageUse {
  static constexpr uint32_t kMarkMask = (1U << 24U) - 1;

  uint32_t stamp : 24 = 0;
  uint32_t resident : 1 = 0;
  uint32_t leaving : 1 = 0;
  /// It has been seen in use or, if it is not resident, foreseen.
  uint32_t touched : 1 = 0;
  /// It left as a victim, and has not been back since.
  uint32_t evicted : 1 = 0;
  /// As in PageClasses, when it was last a victim.
  uint32_t generation : 2 = 0;
  /// For the front door: the page is resident, and somebody else's to evict.
  uint32_t is_shared : 1 = 0;
  /// For the front door too: its process's agent has an order for it.
  uint32_t ordered : 1 = 0;
  /// While it is resident, when and why it came. From its eviction on, when that was.
  uint32_t mark : 24 = 0;
  /// How soon it has come back after its evictions. Zero if it never has.
  uint32_t heat : 8 = 0;
};

}  // namespace pagelend

#pragma once

#include <span>

#include "core/memory/page_use.h"

namespace pagelend {

using ResidenceId = uint16_t;

/// Somewhere that pages are resident: a job's address space or a volume's cache. It names its pages
/// by keys of at most 40 bits.
class Residence {
 public:
  virtual ~Residence() = default;

  /// Null if there is no such page any more.
  virtual PageUse* use_of(uint64_t key) = 0;

  /// Brings what `use_of` reads into the processor's cache. The keys may be any numbers.
  virtual void expect(std::span<const uint64_t> /*keys*/) {}

  /// Starts evicting. Each page is answered, now or later, by ResidentSet::remove or ::keep.
  virtual void evict(std::span<const uint64_t> keys) = 0;

  /// Up to this many pages with consecutive keys cost little more to evict than one. If it is
  /// over one, `use_of` is asked for keys that never were.
  virtual size_t longest_run() const { return 1; }

  /// What evicting this resident page would take.
  enum class Cost : uint8_t { nothing, push, write };
  virtual Cost cost_of(uint64_t /*key*/) { return Cost::write; }
};

}  // namespace pagelend

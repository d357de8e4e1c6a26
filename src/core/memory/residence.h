#pragma once

#include <span>

#include "core/memory/page_use.h"

namespace pagelend {

using ResidenceId = uint16_t;

/// Somewhere that pages are resident: a job's address space or a volume's cache. It names its pages
/// by keys.
class Residence {
 public:
  static constexpr uint64_t kKeys = uint64_t{1} << 40U;

  virtual ~Residence() = default;

  /// Null if there is no such page any more.
  virtual PageUse* use_of(uint64_t key) = 0;

  /// Starts evicting. Each page is answered, now or later, by ResidentSet::remove or ::keep.
  virtual void evict(std::span<const uint64_t> keys) = 0;

  /// Which victims around this resident page cost little more to evict than it does alone: those
  /// with consecutive keys, or those with no resident page between them.
  enum class Runs : uint8_t { none, of_neighbours, across_holes };
  virtual Runs runs_at(uint64_t /*key*/) { return Runs::none; }

  /// What evicting this resident page would take.
  enum class Cost : uint8_t { nothing, push, write };
  virtual Cost cost_of(uint64_t /*key*/) { return Cost::write; }
};

}  // namespace pagelend

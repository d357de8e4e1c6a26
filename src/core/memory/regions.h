#pragma once

#include <tsl/robin_map.h>

#include <bit>
#include <vector>

#include "core/base/types.h"
#include "core/memory/residence.h"

namespace pagelend {

/// The pages that could be evicted, by stretches of their keys, and the hand that visits those.
class Regions {
 public:
  static constexpr size_t kPages = 128;

  struct Region {
    /// Calls `visit(key)` for its pages, in order.
    template <class Visit>
    void for_each(Visit visit) const {
      for (uint64_t base = first; uint64_t word : pages) {
        for (; word != 0; word &= word - 1) visit(base + std::countr_zero(word));
        base += 64;
      }
    }

    /// The first of its pages from a place that `draw` chooses, going round.
    uint64_t any_page(uint64_t draw) const;

    uint64_t first : 48;
    ResidenceId residence;
    std::array<uint64_t, kPages / 64> pages{};
  };

  size_t size() const { return regions_.size(); }
  void add(ResidenceId residence, uint64_t key);
  void remove(ResidenceId residence, uint64_t key);

  /// There is one. They come far apart, so that any few are a fair sample, and while none is added
  /// or removed, each comes once in a round.
  const Region& next();
  const Region& at_hand() const { return regions_[hand_ % regions_.size()]; }

 private:
  std::vector<Region> regions_;
  tsl::robin_map<uint64_t, size_t, Hash> places_;
  size_t hand_ = 0;
};

}  // namespace pagelend

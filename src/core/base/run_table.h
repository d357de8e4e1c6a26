#pragma once

#include <tsl/robin_map.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "core/base/types.h"

namespace pagelend {

/// A value for some of a set's runs. A set can have millions, so they lie in blocks of neighbours,
/// each of which grows and is walked by itself. No step then takes longer than one block does.
template <class Value>
class RunTable {
 public:
  static constexpr uint32_t kRunsInBlock = 1024;

  bool empty() const { return blocks_.empty(); }

  /// Null if it has none. Values last until the next insertion or erasure.
  Value* find(uint32_t run) { return const_cast<Value*>(std::as_const(*this).find(run)); }
  const Value* find(uint32_t run) const {
    const auto block = blocks_.find(run / kRunsInBlock);
    if (block == blocks_.end()) return nullptr;
    const auto found = block->second.find(run);
    return found == block->second.end() ? nullptr : &found->second;
  }
  Value& operator[](uint32_t run) { return blocks_[run / kRunsInBlock][run]; }
  void erase(uint32_t run) {
    const auto block = blocks_.find(run / kRunsInBlock);
    if (block != blocks_.end() && block->second.erase(run) > 0 && block->second.empty())
      blocks_.erase(block);
  }

  /// The first `most` runs from `first` on, in order.
  std::vector<uint32_t> runs(uint32_t first, size_t most) const {
    std::vector<uint32_t> runs;
    for (auto block = blocks_.lower_bound(first / kRunsInBlock);
         block != blocks_.end() && runs.size() < most; ++block) {
      for (const auto& [run, value] : block->second) {
        if (run >= first) runs.push_back(run);
      }
    }
    const auto end = runs.begin() + static_cast<ptrdiff_t>(std::min(most, runs.size()));
    std::ranges::partial_sort(runs, end);
    runs.erase(end, runs.end());
    return runs;
  }
  std::optional<uint32_t> last() const {
    if (empty()) return std::nullopt;
    uint32_t last = 0;
    for (const auto& [run, value] : blocks_.rbegin()->second) last = std::max(last, run);
    return last;
  }

 private:
  std::map<uint32_t, tsl::robin_map<uint32_t, Value, Hash>> blocks_;
};

}  // namespace pagelend

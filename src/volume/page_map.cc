#include "volume/page_map.h"

#include <algorithm>
#include <utility>

namespace pagelend::volume {

Pointer PageMap::get(Name name) const {
  const Pointer* pointer = levels_.at(name.level).find(name.index);
  return pointer == nullptr ? Pointer{} : *pointer;
}

Pointer PageMap::set(Name name, Pointer pointer) {
  if (name.level < kTopLevel) mark_changed(name.parent());
  return std::exchange(levels_.at(name.level)[name.index], pointer);
}

void PageMap::mark_changed(Name node) {
  if (changed_.insert(node).second && node.level < kTopLevel) changed_.insert(node.parent());
}

bool PageMap::is_lost(PageIndex page) const {
  const Name leaf = Name::of(0, page).parent();
  return lost_.contains(leaf) || lost_.contains(leaf.parent());
}

bool PageMap::is_empty(Name node) const {
  const auto* pointers = levels_.at(node.level - 1U).chunk(node.index);
  return pointers == nullptr ||
         std::ranges::all_of(*pointers, [](Pointer each) { return each == Pointer{}; });
}

bool PageMap::has_empty_leaf() const {
  return std::ranges::any_of(changed_,
                             [this](Name node) { return node.level == 1 && is_empty(node); });
}

void PageMap::save(const std::function<void(Name, Bytes)>& store, Root& root) {
  while (!changed_.empty()) {
    const Name node = changed_.extract(changed_.begin()).value();
    SparseArray<Pointer>& below = levels_.at(node.level - 1U);
    if (!is_empty(node)) {
      store(node, std::as_bytes(std::span(*below.chunk(node.index))));
    } else {
      below.drop_chunk(node.index);
      store(node, {});
    }
  }
  for (uint32_t i = 0; i < kRootPointers; ++i) root.top.at(i) = get(Name::of(kTopLevel, i));
}

}  // namespace pagelend::volume

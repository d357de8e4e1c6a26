#pragma once

#include <functional>
#include <set>

#include "core/base/sparse_array.h"
#include "volume/format.h"

namespace pagelend::volume {

/// A volume's whole tree of pointers, in memory, and which of its nodes differ from the disk's.
class PageMap {
 public:
  Pointer get(Name name) const;
  /// Returns the pointer that was there. The nodes above it have then changed.
  Pointer set(Name name, Pointer pointer);
  /// The same for a pointer that was read from the disk.
  void load(Name name, Pointer pointer) { levels_.at(name.level)[name.index] = pointer; }

  /// The node could not be read, so nothing is known of the pages below it.
  void lose(Name node) { lost_.insert(node); }
  bool complete() const { return lost_.empty(); }
  bool is_lost(PageIndex page) const;

  /// Whether the node that holds this page's pointer exists.
  bool has_leaf_for(PageIndex page) const { return levels_[0].find(page) != nullptr; }
  /// Whether `save` would drop a leaf.
  bool has_empty_leaf() const;
  size_t leaves() const { return levels_[0].chunks(); }

  /// For a map that is no longer used. False if there was no such leaf.
  bool forget_leaf(uint32_t leaf) { return levels_[0].drop_chunk(leaf); }

  void mark_changed(Name node);
  size_t changed_nodes() const { return changed_.size(); }

  /// Calls `store` for each changed node, children first, which must `set` its new pointer.
  /// The bytes are empty for a node that points to nothing. Then fills in the root's pointers.
  void save(const std::function<void(Name, Bytes)>& store, Root& root);

 private:
  bool is_empty(Name node) const;

  static_assert(SparseArray<Pointer>::kChunk == kFanout);

  std::array<SparseArray<Pointer>, kTopLevel + 1> levels_;
  std::set<Name> changed_;
  std::set<Name> lost_;
};

}  // namespace pagelend::volume

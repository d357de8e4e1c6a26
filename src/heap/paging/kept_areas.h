#pragma once

#include "core/kept/record.h"
#include "heap/paging/area_map.h"

namespace pagelend::pager {

kept::Area fields_of(const Area& area);
/// It has no file and no image.
Area area_of(const kept::Area& fields);

/// A record of each area in a process's map, for the next daemon.
class KeptAreas {
 public:
  explicit KeptAreas(kept::Id owner) : owner_(owner) {}

  /// Call it after the map has changed in the range. New records come before old ones go, so an
  /// address that stays mapped is never without one.
  void follow(const AreaMap& areas, Range range);

 private:
  struct Entry {
    /// Their own records must outlast this one.
    std::shared_ptr<ChunkContent> file;
    std::shared_ptr<Image> image;
    kept::Record<kept::Area> record;
  };

  kept::Id owner_;
  /// By the end of their range.
  std::map<uintptr_t, Entry> entries_;
};

}  // namespace pagelend::pager

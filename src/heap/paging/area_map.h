#pragma once

#include <map>
#include <memory>
#include <vector>

#include "heap/paging/process_memory.h"

namespace pagelend::pager {

class Image;
class ChunkContent;

/// A stretch of a process's addresses that is paged.
struct Area {
  /// The part that lies in `other`.
  Area within(Range other) const;

  Range range;
  /// Null for anonymous memory.
  std::shared_ptr<ChunkContent> file;
  /// Only a file can have one. Without it, the pages are the process's own.
  std::shared_ptr<Image> image;
  /// Of `range.start` in the file, and in the image.
  uint64_t offset = 0;
  bool shared = false;
  /// The program may write to this file, which sends that part back to the kernel.
  bool writable = false;
  bool wiped_on_fork = false;
  bool omitted_on_fork = false;
  /// It is no mapping, but one of AddressSpace::unconfirmed.
  bool is_unconfirmed = false;
};

/// Areas that do not overlap.
class AreaMap {
 public:
  /// Null if the address is in none. The pointer lasts until the next change.
  const Area* find(uintptr_t address) const;
  /// The highest area that ends at or before the address, or null.
  const Area* below(uintptr_t address) const;
  /// The parts of areas that lie in the range, in order.
  std::vector<Area> within(Range range) const;
  /// The range up to where more than this many areas would overlap it.
  Range first_part(Range range, size_t areas) const;
  /// It is 0 until an area has had an image, and changes whenever such an area does.
  uint64_t version_of_images() const { return version_of_images_; }
  size_t size() const { return areas_.size(); }

  /// Replaces whatever it overlaps.
  void put(Area area);
  void erase(Range range);

 private:
  /// By the end of their range.
  std::map<uintptr_t, Area> areas_;
  uint64_t version_of_images_ = 0;
};

}  // namespace pagelend::pager

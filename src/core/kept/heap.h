#pragma once

#include <functional>
#include <set>
#include <span>
#include <vector>

#include "core/base/types.h"
#include "core/kept/format.h"

namespace pagelend::kept {

/// The shared memory that outlives a daemon: one file of records, and one of frames. While a heap
/// exists, all of the process's records and frames are made in it, by one thread. Without one they
/// are ordinary memory.
class Heap {
 public:
  /// The files are empty, and stay the caller's.
  Heap(int records_file, int frames_file);
  Heap(const Heap&) = delete;
  Heap& operator=(const Heap&) = delete;
  ~Heap();

  /// It is null if there is none.
  static Heap* current() { return current_; }

  /// Gives a header of Kind::free with a new id, and room for `bytes` behind it. These two throw
  /// std::bad_alloc.
  static Header* allocate(size_t bytes);
  /// Maps that part of the file of frames. The caller unmaps it.
  MutableBytes map_frames(uint64_t offset, size_t bytes) const;
  static void release(Header* header);

  /// How many records of the kind there are.
  size_t count(Kind kind) const { return counts_[static_cast<size_t>(kind)]; }
  static void published(const Header& header);

 private:
  struct Slab {
    std::byte* start = nullptr;
    uint32_t size_class = 0;
    uint32_t used = 0;
    /// Cells from this one on have never been used.
    uint32_t fresh = 0;
    /// A free cell's owner is the address of the next.
    Header* free = nullptr;
  };

  Header* take(size_t bytes);
  void give_back(Header* header);
  uint32_t open_slab(uint32_t size_class);

  static inline Heap* current_ = nullptr;

  int records_file_;
  int frames_file_;
  std::vector<Slab> slabs_;
  std::set<uint32_t> unused_;
  /// For each size, the slabs that have room. The lowest fills first, so that the others empty.
  std::vector<std::set<uint32_t>> open_;
  std::array<size_t, 256> counts_{};
  Id last_id_ = 0;
};

/// Visits every record in the content of a file of records. Its writer may have died at any moment.
void for_each_record(Bytes records, const std::function<void(const Header&)>& visit);

/// A record's struct and its tail.
inline Bytes body_of(const Header& header) {
  return {reinterpret_cast<const std::byte*>(&header + 1), header.bytes};
}
inline std::span<const int32_t> descriptors_of(const Header& header) {
  return {reinterpret_cast<const int32_t*>(&header + 1), header.descriptors};
}

}  // namespace pagelend::kept

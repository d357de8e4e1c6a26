#pragma once

#include <unordered_map>

#include "store/disk.h"

namespace pagelend {

/// A file in memory that knows what a power loss may forget.
class MemoryFile : public DiskFile {
 public:
  void start(const Transfer& transfer, DiskDone done) override;

  /// What may be on the disk after a power loss now. Each sector that changed since the last sync
  /// has any one of the contents that it has had since then.
  std::shared_ptr<MemoryFile> after_power_loss(Random& random) const;

  uint64_t size() const { return size_; }
  /// The space that the file takes, holes apart.
  uint64_t allocated_bytes() const { return sectors_.size() * kSectorBytes; }
  /// For damaging it.
  std::byte& byte_at(uint64_t offset);

  /// Off for a temporary file, which is never synced and would remember for ever.
  bool remembers_unsynced = true;

 private:
  using Sector = std::array<std::byte, kSectorBytes>;
  using Content = std::shared_ptr<Sector>;

  void read(uint64_t offset, MutableBytes bytes) const;
  void write(uint64_t offset, const Transfer::Piece& piece);
  void discard(uint64_t offset, size_t bytes);
  Sector& change(uint64_t sector);

  std::unordered_map<uint64_t, Content> sectors_;
  /// Earlier contents since the last sync. Null is a hole.
  std::map<uint64_t, std::vector<Content>> earlier_;
  uint64_t size_ = 0;
};

/// A disk for the simulator and for tests: the daemon's queue and timing, without I/O or threads.
class MemoryDisk : public Disk {
 public:
  using Disk::Disk;

  std::shared_ptr<DiskFile> create_temporary() override;

  /// The space that temporary files take now.
  uint64_t temporary_bytes() const;

 private:
  std::vector<std::weak_ptr<MemoryFile>> temporaries_;
};

}  // namespace pagelend

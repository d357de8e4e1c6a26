#pragma once

#include "core/base/lifetime.h"
#include "core/base/sparse_array.h"
#include "store/disk.h"

namespace pagelend {

/// The file under a Scratch: slot i is page i. It remembers each slot's checksum and checks reads.
/// The callbacks of `write` and `discard` are dropped if it is destroyed first.
class ScratchFile : public Backing {
 public:
  ScratchFile(Disk& disk, size_t page_bytes) : disk_(disk), page_bytes_(page_bytes) {}

  /// Writes consecutive slots in one request. An empty frame stands for a slot that nobody needs.
  /// The first write creates the file.
  void write(PageIndex first, std::vector<Frame> frames, DiskDone done);
  void discard(PageIndex first, PageIndex count, DiskDone done);

  bool belongs_to_job() const override { return true; }
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override;

 private:
  Disk& disk_;
  size_t page_bytes_;
  std::shared_ptr<DiskFile> file_;
  SparseArray<uint32_t> checksums_;
  Lifetime lifetime_;
};

}  // namespace pagelend

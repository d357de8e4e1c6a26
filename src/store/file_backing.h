#pragma once

#include "store/disk.h"

namespace pagelend {

/// A file as pages: page i starts at byte i × the page size, and what lies past the end is zeros.
/// A page counts as intact if the disk reported no error, so wrap this to check its content.
///
///     FileBacking backing(disk, disk.open_for_reading(std::move(fd)));
class FileBacking : public Backing {
 public:
  /// Where the two halves of a page go in its frame.
  enum class Halves : uint8_t { in_order, swapped };
  /// The page's first half, and its second.
  static std::array<MutableBytes, 2> halves_of(const Frame& frame, Halves halves);

  FileBacking(Disk& disk, std::shared_ptr<DiskFile> file, Halves halves = Halves::in_order)
      : disk_(disk), file_(std::move(file)), halves_(halves) {}

  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override;

 private:
  void read_singly(std::vector<PageRead> pages, const std::shared_ptr<const Precedence>& precedence,
                   ReadDone done);

  Disk& disk_;
  std::shared_ptr<DiskFile> file_;
  Halves halves_;
};

}  // namespace pagelend

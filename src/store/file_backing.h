#pragma once

#include "store/disk.h"

namespace pagelend {

/// A file as pages: page i starts at byte i × the page size, and what lies past the end is zeros.
/// A page counts as intact if the disk reported no error, so wrap this to check its content.
///
///     FileBacking backing(disk, disk.open_for_reading(std::move(fd)));
class FileBacking : public Backing {
 public:
  FileBacking(Disk& disk, std::shared_ptr<DiskFile> file) : disk_(disk), file_(std::move(file)) {}

  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override;

 private:
  Disk& disk_;
  std::shared_ptr<DiskFile> file_;
};

}  // namespace pagelend

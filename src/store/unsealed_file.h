#pragma once

#include "store/file_backing.h"

namespace pagelend {

/// Somebody else's file, which does not change and has no checksums of its own. A page is read
/// twice at first and must come out the same. Every later read must match that one's checksum.
class UnsealedFile : public Backing {
 public:
  /// What it keeps for each page that has been read.
  using Sum = uint32_t;

  /// Asked after each read. Once it says no, no page is intact: a file that has been cut short
  /// reads as zeros every time.
  using IsUnchanged = std::function<bool()>;

  UnsealedFile(
      Disk& disk, const std::shared_ptr<DiskFile>& file,
      IsUnchanged is_unchanged = [] { return true; });

  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override;

 private:
  /// A read may outlive the file.
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace pagelend

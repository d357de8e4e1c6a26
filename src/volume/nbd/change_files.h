#pragma once

#include "core/base/lifetime.h"
#include "store/file_disk.h"
#include "volume/log.h"

namespace pagelend::nbd {

/// The files of volumes' unsaved changes, as in docs/reference/volume-format.md. Only `survey`
/// and `copy` wait for a disk. Callbacks come later, and are dropped on destruction.
class ChangeFiles {
 public:
  /// What a file's name says.
  struct Label {
    std::string volume;
    /// A later file has a higher one.
    uint64_t number = 0;
    /// The last commit that had been saved when its first change was made, and the last that had
    /// begun. Any later commit has its changes.
    volume::CommitId saved;
    volume::CommitId begun;

    bool follows(volume::CommitId id) const { return id == saved || id == begun; }
  };
  using Records = std::vector<std::byte>;
  /// Gets no change at the file's end, or with an error. A file that was cut short gives one.
  using Read = std::function<void(std::error_code, std::optional<volume::Change>)>;

  ChangeFiles(Memory& memory, FileDisk& disk, std::filesystem::path folder)
      : memory_(memory), disk_(disk), folder_(std::move(folder)) {}

  /// What earlier daemons have left, in order, with the bytes of memory that each takes.
  std::vector<std::pair<Label, uint64_t>> survey() const;
  /// The copy is in the store. Throws std::system_error.
  void copy(const Label& from, const Label& to) const;

  static size_t bytes_of(const volume::Change& change);
  static void add(const volume::Change& change, Records& records);
  /// An `offset` counts only changes, and not the length that comes before them.
  void write(const Label& label, uint64_t offset, Records records, DiskDone done);
  void read(const Label& label, uint64_t offset, Read done);
  void remove(const Label& label, bool is_preserved, std::function<void()> done);
  /// Copies the files to the store, where they outlive the machine.
  void preserve(const std::vector<Label>& labels, DiskDone done);

 private:
  Memory& memory_;
  FileDisk& disk_;
  std::filesystem::path folder_;
  Lifetime lifetime_;
};

}  // namespace pagelend::nbd

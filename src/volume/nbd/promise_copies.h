#pragma once

#include <map>

#include "core/base/lifetime.h"
#include "store/file_disk.h"
#include "volume/commit_id.h"

namespace pagelend::nbd {

/// The changes that a volume needs if it is found with the commit `saved`, and if it is found with
/// the next.
struct Extent {
  struct Amount {
    /// Only of the files that earlier daemons left, since those of 0.5.0 lack their own length.
    uint64_t bytes = 0;
    uint8_t files = 0;

    bool covers(const Amount& other) const { return bytes >= other.bytes && files >= other.files; }
    static auto fields(auto& self) { return std::tie(self.bytes, self.files); }
  };

  volume::CommitId saved;
  Amount all;
  Amount later;

  Amount needed(volume::CommitId found) const { return found == saved ? all : later; }
  static auto fields(auto& self) { return std::tie(self.saved, self.all, self.later); }
};

/// Repeats each promise in its volume's own file, which takes it along. So neither a move nor a
/// run_dir that has been emptied passes for a reboot.
class PromiseCopies {
 public:
  PromiseCopies(FileDisk& disk, const std::filesystem::path& run_dir, const Address& self);

  /// The promise in a file's kPromiseSlot, if it was made under another name or on another node, or
  /// since the machine's boot in a run_dir that is gone. Otherwise the zero id.
  std::pair<volume::CommitId, Extent> orphan(const std::string& name, Bytes slot) const;

  /// It writes only to files that are loaded.
  void loaded(const std::string& name, const std::shared_ptr<DiskFile>& file);
  /// A copy stays when the commit that it names has fulfilled it. It is written for each new
  /// file of changes.
  void note(const std::string& name, volume::CommitId id, const Extent& extent);
  void take_back(const std::string& name, volume::CommitId saved);
  void when_written(const std::string& name, DiskDone done);

 private:
  struct Copy {
    volume::CommitId id;
    volume::Origin origin;
    uint64_t boot = 0;
    uint64_t run_dir = 0;
    Extent extent;

    auto rank() const { return std::pair(id, extent.all.files); }
    static auto fields(auto& self) {
      return std::tie(self.id, self.origin, self.boot, self.run_dir, self.extent);
    }
  };
  struct File {
    std::weak_ptr<DiskFile> file;
    Copy wanted;
    Copy written;
    /// Not empty while it is being written.
    std::vector<DiskDone> waiters;
  };

  void write(const std::shared_ptr<File>& to);

  FileDisk& disk_;
  Address self_;
  uint64_t boot_;
  uint64_t run_dir_;
  std::map<std::string, std::shared_ptr<File>> files_;
  Lifetime lifetime_;
};

}  // namespace pagelend::nbd

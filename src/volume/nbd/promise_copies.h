#pragma once

#include "volume/commit_id.h"
#include "volume/nbd/record_file.h"

namespace pagelend::nbd {

/// Repeats each promise in the store, so that a run_dir that has been emptied while clients lived
/// on does not pass for a reboot.
class PromiseCopies {
 public:
  PromiseCopies(Timers& timers, FileDisk& disk, const std::filesystem::path& run_dir);

  /// The promises that were made since the machine's boot, in a run_dir that is gone.
  std::map<std::string, volume::CommitId> orphans() const;
  /// The zero id stands for no promise.
  void note(const std::string& name, volume::CommitId id);
  void when_written(DiskDone done) { file_.when_written(std::move(done)); }

 private:
  struct Copy {
    volume::CommitId id;
    uint64_t boot = 0;
    uint64_t run_dir = 0;

    static auto fields(auto& self) { return std::tie(self.id, self.boot, self.run_dir); }
  };

  RecordFile file_;
  uint64_t boot_;
  uint64_t run_dir_;
};

}  // namespace pagelend::nbd

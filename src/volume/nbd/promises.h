#pragma once

#include "volume/commit_id.h"
#include "volume/nbd/record_file.h"

namespace pagelend::nbd {

/// Writes are answered while they are in the daemon's memory alone, and a client may outlive the
/// daemon. So this notes the commit that each volume is to reach, for as long as the machine is up.
/// If the next daemon finds an earlier one, a FLUSH must fail.
class Promises {
 public:
  Promises(Timers& timers, FileDisk& disk, std::filesystem::path path)
      : file_(timers, disk, std::move(path), RecordFile::Saving::at_once) {}

  void make(const std::string& name, volume::CommitId id, DiskDone done);
  /// This commit has been saved. A file that lacks it later is an old copy, and no daemon's loss.
  void keep(const std::string& name, volume::CommitId saved);
  /// The volume's file has this commit. It must get no other before `done` is called.
  void check(const std::string& name, volume::CommitId found, DiskDone done);
  /// Whether answered writes were lost, and nobody has been told.
  bool is_broken(const std::string& name) const { return of(name).broken; }
  void told(const std::string& name);
  void forget(const std::string& name) { file_.erase(name); }
  void when_written(DiskDone done) { file_.when_written(std::move(done)); }

 private:
  struct Promise {
    volume::CommitId id;
    bool broken = false;

    static auto fields(auto& self) { return std::tie(self.id, self.broken); }
  };

  Promise of(const std::string& name) const { return file_.get<Promise>(name).value_or(Promise{}); }

  RecordFile file_;
};

}  // namespace pagelend::nbd

#pragma once

#include "volume/commit_id.h"
#include "volume/nbd/record_file.h"

namespace pagelend::nbd {

/// Notes the commit that each volume must reach for its answered writes, for as long as the machine
/// is up. So the next daemon knows if it lacks some. Up to 0.4.0, a daemon leaves and reads only
/// this note, and not the writes.
class Promises {
 public:
  Promises(Timers& timers, FileDisk& disk, std::filesystem::path path)
      : file_(timers, disk, std::move(path), RecordFile::Saving::at_once) {}

  /// The zero id stands for no promise.
  void make(const std::string& name, volume::CommitId id) {
    if (id != promised(name)) file_.put(name, KeptPromise{{id, is_broken(name)}});
  }
  volume::CommitId promised(const std::string& name) const { return of(name).id; }
  /// The daemon that made the promise has left the writes too.
  bool has_writes(const std::string& name) const {
    return file_.get<KeptPromise>(name).has_value();
  }
  /// Answered writes were lost. That holds until `forget`, whatever is promised meanwhile.
  void note_broken(const std::string& name) { file_.put(name, Promise{{}, true}); }
  bool is_broken(const std::string& name) const { return of(name).broken; }
  void forget(const std::string& name) { file_.erase(name); }
  void when_written(DiskDone done) { file_.when_written(std::move(done)); }

 private:
  struct Promise {
    volume::CommitId id;
    bool broken = false;

    static auto fields(auto& self) { return std::tie(self.id, self.broken); }
  };

  /// 0.4.0 reads its first part, and writes no more than that.
  struct KeptPromise {
    Promise promise;
    bool has_writes = true;

    static auto fields(auto& self) { return std::tie(self.promise, self.has_writes); }
  };

  Promise of(const std::string& name) const { return file_.get<Promise>(name).value_or(Promise{}); }

  RecordFile file_;
};

}  // namespace pagelend::nbd

#pragma once

#include "config/config.h"
#include "core/base/context.h"
#include "volume/nbd/promise_copies.h"
#include "volume/nbd/record_file.h"

namespace pagelend::nbd {

/// Notes the commit that each volume must reach for its answered writes, for as long as the machine
/// is up. So the next daemon knows if it lacks some.
class Promises {
 public:
  Promises(Context& context, FileDisk& disk, const std::filesystem::path& run_dir)
      : file_(context.timers, disk, run_dir / kPromisesFile, RecordFile::Saving::at_once),
        copies_(disk, run_dir, context.self.address) {}

  /// A volume's file has this commit and this kPromiseSlot. Returns whether the promise is now
  /// known only from that copy.
  bool found(const std::string& name, volume::CommitId id, Bytes slot) {
    auto [orphan, extent] = copies_.orphan(name, slot);
    // This may be a backup, and the file that replaces it may have had the loss accepted.
    if (orphan == kLoss) orphan.generation = id.generation;
    // It may have been here before with this commit, and have been changed elsewhere since.
    const bool needs_more = has_writes(name) && extent.needed(id).files > needed(name, id).files;
    if (orphan <= id || (orphan <= promised(name) && !needs_more)) return false;
    file_.put(name, KeptPromise{{std::max(orphan, promised(name)), is_broken(name)}, extent});
    return true;
  }
  void loaded(const std::string& name, const std::shared_ptr<DiskFile>& file) {
    copies_.loaded(name, file);
  }
  /// Lets a loss go along with the file too, as a promise that no commit fulfils.
  void copy_loss(const std::string& name) {
    if (is_broken(name)) copies_.note(name, kLoss, {});
  }
  void accept_loss(const std::string& name, volume::CommitId saved) {
    const KeptPromise kept{{promised(name)}, extent(name)};
    if (is_broken(name)) copies_.take_back(name, saved);
    forget(name);
    make(name, kept.promise.id, kept.extent);
  }

  /// The zero id stands for no promise.
  void make(const std::string& name, volume::CommitId id, const Extent& extent) {
    copies_.note(name, id, extent);
    if (id != promised(name) || id != volume::CommitId{})
      file_.put(name, KeptPromise{{id, is_broken(name)}, extent});
  }
  Extent extent(const std::string& name) const {
    return file_.get<KeptPromise>(name).value_or(KeptPromise{}).extent;
  }
  Extent::Amount needed(const std::string& name, volume::CommitId found) const {
    return promised(name) > found ? extent(name).needed(found) : Extent::Amount{};
  }
  volume::CommitId promised(const std::string& name) const { return of(name).id; }
  /// The daemon that made the promise has left the writes too. One of 0.4.0 did not.
  bool has_writes(const std::string& name) const {
    return file_.get<KeptPromise>(name).has_value();
  }
  /// Answered writes were lost. That holds until `accept_loss`, whatever is promised meanwhile.
  void note_broken(const std::string& name) { file_.put(name, Promise{{}, true}); }
  bool is_broken(const std::string& name) const { return of(name).broken; }
  void forget(const std::string& name) { file_.erase(name); }
  void when_written(DiskDone done) { file_.when_written(std::move(done)); }
  /// The same with this volume's copy.
  void when_written(const std::string& name, DiskDone done) {
    copies_.when_written(name, [this, done = std::move(done)](std::error_code of_copy) {
      file_.when_written([=](std::error_code error) { done(error ? error : of_copy); });
    });
  }

 private:
  static constexpr volume::CommitId kLoss{UINT64_MAX, UINT64_MAX};

  struct Promise {
    volume::CommitId id;
    bool broken = false;

    static auto fields(auto& self) { return std::tie(self.id, self.broken); }
  };

  struct KeptPromise {
    Promise promise;
    Extent extent;

    static auto fields(auto& self) { return std::tie(self.promise, self.extent); }
  };

  Promise of(const std::string& name) const { return file_.get<Promise>(name).value_or(Promise{}); }

  RecordFile file_;
  PromiseCopies copies_;
};

}  // namespace pagelend::nbd

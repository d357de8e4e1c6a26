#pragma once

#include "core/base/lifetime.h"
#include "store/disk.h"
#include "volume/format.h"

namespace pagelend::volume {

/// A volume's file in slots. Callbacks are dropped if this is destroyed first.
class LogFile {
 public:
  LogFile(Disk& disk, std::shared_ptr<DiskFile> file) : disk_(disk), file_(std::move(file)) {}

  /// Unchecked. As in Backing, `done` is called even after destruction.
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            Backing::ReadDone done);
  void write(Slot first, std::vector<Frame> frames, DiskDone done);
  void sync(DiskDone done) { submit({Transfer::Kind::sync}, std::move(done)); }
  void discard(Slot first, Slot count, DiskDone done) {
    submit(range(Transfer::Kind::discard, first, count), std::move(done));
  }
  void allot(Slot first, Slot count, DiskDone done) {
    submit(range(Transfer::Kind::allot, first, count), std::move(done));
  }

  /// Whether somebody waits for writes and syncs, those that are queued already included.
  void set_urgent(bool urgent) { precedence_->urgent = urgent; }

 private:
  static Transfer range(Transfer::Kind kind, Slot first, Slot count);
  void submit(Transfer transfer, DiskDone done);

  Disk& disk_;
  std::shared_ptr<DiskFile> file_;
  std::shared_ptr<Precedence> precedence_ = std::make_shared<Precedence>();
  Lifetime lifetime_;
};

}  // namespace pagelend::volume

#include "volume/log_file.h"

#include "store/file_backing.h"

namespace pagelend::volume {

void LogFile::read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
                   Backing::ReadDone done) {
  FileBacking(disk_, file_).read(std::move(pages), std::move(precedence), std::move(done));
}

void LogFile::write(Slot first, std::vector<Frame> frames, DiskDone done) {
  Transfer transfer{Transfer::Kind::write, first * kPageBytes};
  for (const Frame& frame : frames) transfer.add(frame.bytes());
  submit(std::move(transfer), [frames = std::move(frames),
                               done = std::move(done)](std::error_code error) { done(error); });
}  // NOLINT(*NewDeleteLeaks): the analyzer loses track of the std::function.

Transfer LogFile::range(Transfer::Kind kind, Slot first, Slot count) {
  Transfer transfer{kind, first * kPageBytes};
  transfer.add_gap(count * kPageBytes);
  return transfer;
}

void LogFile::submit(Transfer transfer, DiskDone done) {
  disk_.submit(file_, std::move(transfer), precedence_, lifetime_.guard(std::move(done)));
}

}  // namespace pagelend::volume

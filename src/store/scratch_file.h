#pragma once

#include "core/base/lifetime.h"
#include "core/kept/record.h"
#include "store/disk.h"

namespace pagelend {

/// The file under a Scratch: slot i is page i. It remembers each slot's checksum and checks reads.
/// The callbacks of `write` and `discard` are dropped if it is destroyed first.
class ScratchFile : public Backing {
 public:
  ScratchFile(Disk& disk, size_t page_bytes, const kept::Place& place = {},
              Allowance* allowance = nullptr);
  /// Writes that have not begun are given up, so that their memory is free at once.
  ~ScratchFile() override { writes_->withdrawn = true; }

  /// Writes consecutive slots in one request. An empty frame stands for a slot that nobody needs.
  /// The first write creates the file.
  void write(PageIndex first, std::vector<Frame> frames, DiskDone done);
  void discard(PageIndex first, PageIndex count, DiskDone done);

  /// That of all its writes.
  const std::shared_ptr<Precedence>& precedence() const { return writes_; }

  /// No slot from this one on has been written.
  PageIndex end() const { return checksums_.end(); }
  bool belongs_to_job() const override { return true; }
  Allowance* allowance() const override { return allowance_; }
  kept::Place place() const override { return {record_.id(), earlier_}; }
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override;

 private:
  void use(std::shared_ptr<DiskFile> file);

  Disk& disk_;
  size_t page_bytes_;
  Allowance* allowance_;
  std::shared_ptr<DiskFile> file_;
  std::optional<kept::Estate::Node> earlier_;
  kept::Record<kept::Scratch> record_;
  kept::Record<kept::Key> key_;
  kept::NumberArray<kept::Kind::checksums> checksums_{record_.id()};
  std::shared_ptr<Precedence> writes_ = std::make_shared<Precedence>();
  uint64_t discards_ = 0;
  Lifetime lifetime_;
};

}  // namespace pagelend

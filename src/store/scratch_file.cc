#include "store/scratch_file.h"

#include "store/checksum.h"
#include "store/file_backing.h"

namespace pagelend {
namespace {

uint32_t checksum_of(const Frame& frame) { return static_cast<uint32_t>(checksum(frame.bytes())); }

}  // namespace

ScratchFile::ScratchFile(Disk& disk, size_t page_bytes, const kept::Place& place,
                         Allowance* allowance)
    : disk_(disk),
      page_bytes_(page_bytes),
      allowance_(allowance),
      record_(place.owner, {.descriptors = {-1}}) {
  if (!place.earlier) return;
  const auto earlier = place.earlier->the<kept::Scratch>();
  earlier_ = earlier;
  checksums_.inherit(earlier);
  if (earlier->descriptors[0] < 0) return;
  use(disk_.inherit_temporary(earlier.estate().descriptor(earlier->descriptors[0]),
                              earlier.the<kept::Key>()->key));
  record_->descriptors[0] = file_->descriptor();
}

void ScratchFile::use(std::shared_ptr<DiskFile> file) {
  file_ = std::move(file);
  if (const auto& key = file_->key) key_ = {record_.id(), {.key = *key}};
}

void ScratchFile::write(PageIndex first, std::vector<Frame> frames, DiskDone done) {
  if (!file_) use(disk_.create_temporary());
  Transfer transfer{Transfer::Kind::write, first * page_bytes_};
  for (PageIndex slot = first; const Frame& frame : frames) {
    if (frame) {
      checksums_.set(slot, checksum_of(frame));
      transfer.add(frame.bytes());
    } else {
      transfer.add_gap(page_bytes_);
    }
    ++slot;
  }
  disk_.submit(file_, std::move(transfer), writes_,
               lifetime_.guard([this, frames = std::move(frames),
                                done = std::move(done)](std::error_code error) {
                 record_->descriptors[0] = file_->descriptor();
                 done(error);
               }));
}

void ScratchFile::discard(PageIndex first, PageIndex count, DiskDone done) {
  Transfer transfer{Transfer::Kind::discard, first * page_bytes_};
  transfer.add_gap(count * page_bytes_);
  ++discards_;
  if (file_) disk_.submit(file_, std::move(transfer), nullptr, lifetime_.guard(std::move(done)));
}

void ScratchFile::read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
                       ReadDone done) {
  std::vector<uint32_t> expected;
  expected.reserve(pages.size());
  for (const PageRead& page : pages) expected.push_back(checksums_[page.index]);
  // A slot that has been freed during the read may have other bytes on a sound disk.
  auto differs = lifetime_.guard([this, discards = discards_](PageIndex slot, uint32_t sum) {
    if (discards_ == discards && checksums_[slot] == sum) disk_.count_error();
  });
  FileBacking(disk_, file_)
      .read(std::move(pages), std::move(precedence),
            [differs, expected = std::move(expected),
             done = std::move(done)](std::vector<PageRead> read) mutable {
              for (size_t i = 0; i < read.size(); ++i) {
                if (!read[i].intact || checksum_of(read[i].frame) == expected[i]) continue;
                read[i].intact = false;
                differs(read[i].index, expected[i]);
              }
              done(std::move(read));
            });
}

}  // namespace pagelend

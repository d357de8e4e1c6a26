#pragma once

#include <memory>
#include <vector>

#include "core/owner/backing.h"
#include "sim/world/content.h"
#include "sim/world/fake_disk.h"

namespace pagelend::sim {

/// The pages of one file on disk. Keep it across a restart, and the disk has survived.
class FakeFile {
 public:
  /// Every page starts with a content of its own. Files with the same `id` start out equal.
  explicit FakeFile(uint32_t id) : id_(id) {}

  Content at(PageIndex index) const {
    return index < written_.size() ? written_[index] : original(index);
  }
  void set(PageIndex index, Content content);

 private:
  Content original(PageIndex index) const { return (Content{id_} << 32U) | index; }

  uint32_t id_;
  std::vector<Content> written_;
};

/// A backing store over a FakeFile, with the timing and failures of a FakeDisk.
class FakeBacking final : public Backing {
 public:
  FakeBacking(FakeDisk& disk, std::shared_ptr<FakeFile> file)
      : disk_(disk), file_(std::move(file)) {}
  FakeBacking(FakeDisk& disk, uint32_t file_id)
      : FakeBacking(disk, std::make_shared<FakeFile>(file_id)) {}

  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override;

  FakeFile& file() { return *file_; }

  /// Sees each read as it is handed to the disk.
  std::function<void(std::span<const PageRead>, const Precedence&)> on_read;

 private:
  FakeDisk& disk_;
  std::shared_ptr<FakeFile> file_;
};

}  // namespace pagelend::sim

#include "store/unsealed_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/store/rig.h"

namespace pagelend {
namespace {

using testing::ElementsAre;

/// Reports success for some reads without delivering anything.
struct LazyFile : MemoryFile {
  void start(const Transfer& transfer, DiskDone done) override {
    ++reads == skipped_read ? done({}) : MemoryFile::start(transfer, std::move(done));
  }
  int reads = 0;
  int skipped_read = 0;
};

struct UnsealedFileTest : testing::Test, Rig {
  UnsealedFileTest() {
    for (PageIndex index = 0; index < 4; ++index) {
      const Frame frame = memory.take_frame();
      fill(frame.bytes(), index);
      Transfer transfer{Transfer::Kind::write, index * kPageBytes};
      transfer.add(frame.bytes());
      file->MemoryFile::start(transfer, [](std::error_code) {});
    }
  }

  void start_reading(std::initializer_list<PageIndex> indexes) {
    std::vector<PageRead> pages;
    for (const PageIndex index : indexes) pages.push_back({index, memory.take_frame()});
    passed.reset();
    backing->read(std::move(pages), nullptr, [this](const std::vector<PageRead>& read) {
      passed.emplace();
      for (const PageRead& page : read) {
        EXPECT_TRUE(!page.intact || holds(page.frame.bytes(), page.index));
        passed->push_back(page.intact);
      }
    });
  }
  std::vector<bool> finish() {
    EXPECT_TRUE(run_until([this] { return passed.has_value(); }));
    return passed.value_or(std::vector<bool>());
  }
  std::vector<bool> read(std::initializer_list<PageIndex> indexes) {
    start_reading(indexes);
    return finish();
  }

  std::shared_ptr<LazyFile> file = std::make_shared<LazyFile>();
  std::optional<UnsealedFile> backing{std::in_place, disk, file};
  std::optional<std::vector<bool>> passed;
};

TEST_F(UnsealedFileTest, OnlyAPagesFirstReadIsDoubled) {
  EXPECT_THAT(read({0, 1}), ElementsAre(true, true));
  EXPECT_EQ(disk.counters().read_bytes, 4 * kPageBytes);
  EXPECT_THAT(read({0, 1, 2}), ElementsAre(true, true, true));
  EXPECT_EQ(disk.counters().read_bytes, 8 * kPageBytes);
  EXPECT_THAT(read({1, 2}), ElementsAre(true, true));
  EXPECT_EQ(disk.counters().reads, 5);
  EXPECT_EQ(memory.own(), 0);
}

TEST_F(UnsealedFileTest, WrongBitsFailBothFirstAndLaterReadsAndAreNotRemembered) {
  read({0});
  disk.inject({.corrupt_reads = true});
  EXPECT_THAT(read({0, 2}), ElementsAre(false, false));
  disk.inject({});
  EXPECT_THAT(read({0, 2}), ElementsAre(true, true));
}

TEST_F(UnsealedFileTest, DamageOnTheDiskAfterAFirstReadIsFound) {
  read({0, 1, 2});
  file->byte_at(0) ^= std::byte{4};
  file->byte_at(3 * kPageBytes - 1) ^= std::byte{4};
  EXPECT_THAT(read({0, 1, 2}), ElementsAre(false, true, false));
}

TEST_F(UnsealedFileTest, EitherReadMayBeTheBadOne) {
  for (const int bad : {1, 2}) {
    file->skipped_read = file->reads + bad;
    EXPECT_THAT(read({3}), ElementsAre(false));
  }
  disk.inject({.fail_reads = true});
  start_reading({3});
  disk.inject({});
  EXPECT_THAT(finish(), ElementsAre(false));
  EXPECT_THAT(read({3}), ElementsAre(true));
}

TEST_F(UnsealedFileTest, AReadOutlivesTheFile) {
  start_reading({1});
  backing.reset();
  EXPECT_THAT(finish(), ElementsAre(true));
}

}  // namespace
}  // namespace pagelend

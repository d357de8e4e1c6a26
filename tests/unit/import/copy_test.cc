#include <fcntl.h>
#include <gtest/gtest.h>

#include "files/imports/importing.h"
#include "seal/sealer.h"
#include "unit/pager/live_job.h"

namespace pagelend::pager {
namespace {

using fuzz::turn_until;

/// A job that is about to read all of a sealed file into its heap.
struct CopyTest : testing::Test, LiveJob {
  static constexpr PageIndex kPages = 100;
  static constexpr uintptr_t kStart = uintptr_t{1} << 32U;
  static constexpr Range kBuffer{kStart, kStart + kPages* kPageBytes};

  void SetUp() override {
    fuzz::write_file(path, std::vector<std::byte>(kBuffer.bytes(), std::byte{1}));
    std::filesystem::permissions(path, std::filesystem::perms::owner_all);
    seal_file(path, 1, [](uint64_t) {});
    job.files.prepare_for_import(
        {Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC))},
        [this](const auto& file) { reading = job.imports.begin_reading(file, 0); });
    ASSERT_TRUE(turn_until(live.loop, [this] { return reading != nullptr; }));
    imported = reading->imported;
    space->map({.range = kBuffer});
  }

  /// Gives the number of bytes that have been imported.
  size_t read() {
    Importing importing(*space, imported, kBuffer, 0);
    bool is_done = false;
    importing.make_copies([&] { is_done = true; });
    EXPECT_TRUE(turn_until(live.loop, [&] { return is_done; }));
    return importing.carry_out(0).imported * kOsPageBytes;
  }
  bool overwrite() const {
    const Fd file(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_TRUNC | O_CLOEXEC));
    return file && ftruncate(file.get(), kBuffer.bytes()) == 0;
  }
  size_t copies() const { return job.scratch.counters().live_pages; }

  fuzz::Folder folder{std::filesystem::current_path()};
  std::filesystem::path path = folder.path() / "index";
  std::unique_ptr<Imports::Reading> reading;
  std::shared_ptr<Imports::Imported> imported;
  std::unique_ptr<AddressSpace> space = job.make_space(node);
};

TEST_F(CopyTest, AWriterGetsInAtOnceAndChangesNothing) {
  ASSERT_EQ(read(), kBuffer.bytes());
  ASSERT_TRUE(overwrite());
  PageIndex right = 0;
  for (uintptr_t at = kStart; at < kBuffer.end; at += kPageBytes) {
    const auto [set, index] = space->stored(space->page_at(at));
    set.fetch(index, Urgency::fault, [&](const Fetched& page) {
      right += std::cmp_equal(std::ranges::count(page.bytes, std::byte{1}), kPageBytes) ? 1 : 0;
    });
  }
  EXPECT_TRUE(turn_until(live.loop, [&] { return right == kPages; }));
  EXPECT_EQ(failure, "");
}

TEST_F(CopyTest, AFileThatChangesFirstIsNotImported) {
  ASSERT_TRUE(overwrite());
  EXPECT_EQ(read(), 0);
  EXPECT_EQ(copies(), 0);
  EXPECT_EQ(failure, "");
}

TEST_F(CopyTest, NothingIsImportedWithoutItsCopy) {
  EXPECT_EQ(Importing(*space, imported, kBuffer, 0).carry_out(0).imported, 0);
}

// As if its first and last pages had been resident, and had left while the copies were made.
TEST_F(CopyTest, ABufferThatHasMoreRoomAfterwardsGetsWhatWasCopied) {
  const Range inner{kStart + kPageBytes, kBuffer.end - kPageBytes};
  Importing first(*space, imported, inner, kPageBytes);
  bool is_done = false;
  first.make_copies([&] { is_done = true; });
  ASSERT_TRUE(turn_until(live.loop, [&] { return is_done; }));
  const job::ImportResult result = Importing(*space, imported, kBuffer, 0).carry_out(0);
  EXPECT_EQ(result.skipped * kOsPageBytes, kPageBytes);
  ASSERT_EQ(result.imported * kOsPageBytes, inner.bytes());
  const auto [set, index] = space->stored(space->page_at(inner.start));
  EXPECT_EQ(index, 1);
}

TEST_F(CopyTest, ACopyGoesWithThePageThatNeededIt) {
  ASSERT_EQ(read(), kBuffer.bytes());
  EXPECT_EQ(copies(), kPages);
  space->discard({kStart, kStart + 30 * kPageBytes});
  EXPECT_EQ(copies(), kPages - 30);
}

}  // namespace
}  // namespace pagelend::pager

#include <fcntl.h>
#include <gmock/gmock.h>

#include "pager/files/file_access.h"
#include "seal/sealer.h"
#include "unit/pager/live_job.h"

namespace pagelend::pager {
namespace {

using fuzz::turn;
using fuzz::turn_until;

/// A job that has read all of a sealed file into its heap.
struct WriterTest : testing::Test, LiveJob {
  void SetUp() override {
    fuzz::write_file(path, std::vector<std::byte>(100 * kPageBytes, std::byte{1}));
    std::filesystem::permissions(path, std::filesystem::perms::owner_all);
    seal_file(path, 1, [](uint64_t) {});
    job.files.prepare_for_import(
        {Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC))}, {},
        [this](const auto& file) { imported = job.imports.import(file, 0); });
    ASSERT_TRUE(turn_until(live.loop, [this] { return imported != nullptr; }));
    imported->import.use(0, imported->import.pages());
  }

  bool can_write() const { return bool(Fd(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC))); }
  void let_pass(Duration time) {
    timers.set_time(timers.now() + time);
    turn(live.loop);
  }

  fuzz::Folder folder{std::filesystem::current_path()};
  std::filesystem::path path = folder.path() / "index";
  std::shared_ptr<Imports::Imported> imported;
};

TEST_F(WriterTest, GetsInOnceTheHeapHasItsOwnCopy) {
  EXPECT_FALSE(can_write());
  ASSERT_TRUE(turn_until(live.loop, [this] { return can_write(); }));
  let_pass(1min);
  EXPECT_EQ(failure, "");
}

TEST_F(WriterTest, EndsAJobThatCannotCopyBeforeTheKernelLetsItIn) {
  cache.memory.force_charge(cache.memory.limit());
  EXPECT_FALSE(can_write());
  ASSERT_TRUE(turn_until(live.loop, [this] { return !imported->import.is_open(); }));
  let_pass(35s);
  EXPECT_EQ(failure, "");
  EXPECT_FALSE(can_write());
  let_pass(6s);
  EXPECT_THAT(failure, testing::HasSubstr("is about to be written"));
  cache.memory.release(cache.memory.limit());
}

}  // namespace
}  // namespace pagelend::pager

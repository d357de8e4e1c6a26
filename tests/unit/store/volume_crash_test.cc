#include "unit/store/volume_rig.h"

namespace pagelend::volume {
namespace {

constexpr uint64_t kZeros = VolumeRig::kZeros;

/// For each page, what it held at the last flush and everything written to it since.
using Allowed = std::map<PageIndex, std::vector<uint64_t>>;

struct Crash {
  std::shared_ptr<MemoryFile> file;
  Allowed allowed;
};

struct Workload {
  /// Pages are `stride` apart, so a large stride exercises the map and a small one the cleaner.
  PageIndex pages;
  PageIndex stride;
  uint64_t flush_one_in;
  Duration longest_life;
  bool disk_is_full = false;
};

class Life {
 public:
  Life(const Workload& workload, Crash from, uint64_t seed)
      : workload_(workload),
        rig_(from.file),
        allowed_(std::move(from.allowed)),
        content_(seed << 24U) {
    rig_.random.seed(seed);
    rig_.writes_as_a_trim = workload.disk_is_full;
    if (workload.disk_is_full) rig_.resources.free_disk_bytes = [] { return uint64_t{8} << 20U; };
  }

  // A killed daemon leaves unsynced writes in the kernel, for a later power loss to forget.
  Crash run() {
    Timer crash(rig_.timers, [this] {
      crash_ = {pick(3) == 0 ? std::make_shared<MemoryFile>(*rig_.file)
                             : rig_.file->after_power_loss(rig_.random),
                allowed_};
    });
    if (pick(4) == 0) crash.start_in(static_cast<int64_t>(pick(80)) * 1ms);
    EXPECT_TRUE(rig_.open()) << rig_.open_error;
    if (crash_ || !rig_.volume) return crash_.value();
    crash.cancel();
    EXPECT_EQ(rig_.volume->log().read_only(), "");
    check_all();
    crash.start_in(Duration(pick(static_cast<uint64_t>(workload_.longest_life.count()))));
    while (!crash_ && !testing::Test::HasFailure()) operate();
    return crash_.value();
  }

 private:
  uint64_t pick(uint64_t below) { return rig_.random() % below; }

  // What a recovery has shown must stay, too.
  void check_all() {
    for (auto& [page, contents] : allowed_) {
      const uint64_t found = rig_.read(page);
      ASSERT_NE(std::ranges::find(contents, found), contents.end()) << "page " << page;
      contents = {found};
    }
  }

  void note(PageIndex page, uint64_t content) {
    allowed_.try_emplace(page, 1, kZeros).first->second.push_back(content);
    unsaved_.push_back(page);
  }

  void operate() {
    const auto page = static_cast<PageIndex>(pick(workload_.pages)) * workload_.stride;
    if (pick(workload_.flush_one_in) == 0) {
      ASSERT_FALSE(rig_.flush());
      for (const PageIndex saved : std::exchange(unsaved_, {})) {
        allowed_[saved] = {allowed_[saved].back()};
      }
    } else if (pick(100) == 0) {
      const PageIndex end = std::min(page + 20, (page / kFanout + 1) * kFanout);
      for (PageIndex each = page; each < end; each += workload_.stride) note(each, kZeros);
      ASSERT_FALSE(rig_.erase(page, end));
    } else if (pick(50) == 0) {
      ASSERT_EQ(rig_.read(page), allowed_.contains(page) ? allowed_[page].back() : kZeros);
    } else {
      note(page, ++content_);
      ASSERT_FALSE(rig_.write(page, content_));
    }
  }

  Workload workload_;
  VolumeRig rig_;
  Allowed allowed_;
  std::vector<PageIndex> unsaved_;
  uint64_t content_;
  std::optional<Crash> crash_;
};

void crash_repeatedly(const Workload& workload, uint64_t lives) {
  Crash crash{VolumeRig::create((workload.pages + 20ULL) * workload.stride), {}};
  for (uint64_t seed = 1; seed <= lives && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    crash = Life(workload, std::move(crash), seed).run();
  }
  EXPECT_GT(crash.allowed.size(), workload.pages * 9 / 10);
}

TEST(VolumeCrash, SmallCommitsSurviveACrashAtAnyInstant) {
  crash_repeatedly({.pages = 40, .stride = 1, .flush_one_in = 5, .longest_life = 300ms}, 3000);
}

TEST(VolumeCrash, SoDoesAMapOfManyNodes) {
  crash_repeatedly({.pages = 100, .stride = 400'009, .flush_one_in = 20, .longest_life = 1s}, 200);
}

TEST(VolumeCrash, SoDoPagesThatTheCleanerMoves) {
  crash_repeatedly({.pages = 3000, .stride = 1, .flush_one_in = 3000, .longest_life = 6s}, 40);
}

TEST(VolumeCrash, SoDoPagesBesideSlotsThatAFullDiskTakesBack) {
  crash_repeatedly(
      {.pages = 100, .stride = 1, .flush_one_in = 20, .longest_life = 6s, .disk_is_full = true},
      100);
}

}  // namespace
}  // namespace pagelend::volume

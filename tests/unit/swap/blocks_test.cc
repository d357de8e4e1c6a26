#include "swap/blocks.h"

#include <gtest/gtest.h>

#include "swap/daemon_set.h"
#include "swap/page_cache.h"
#include "unit/config/temporary_folder.h"
#include "unit/store/rig.h"

namespace pagelend::swap {
namespace {

constexpr Block kBlocks = 600;

/// The daemon has a loop of its own, so that a test can keep it from running.
struct Daemon {
  explicit Daemon(const std::filesystem::path& socket) : cache(loop, memory, owner, socket) {
    owner.lender = FakeOwner::Lender::answering;
  }

  EventLoop loop;
  Memory memory{loop.timers(), 1024, kPageBytes};
  FakeOwner owner{memory};
  PageCache cache;
};

void turn(EventLoop& loop) {
  Timer stop(loop.timers(), [&] { loop.stop(); });
  stop.soon();
  loop.run();
}

/// The swap server's parts and the daemon's, over a real socket, beside a model of the device.
class SwapDevice : public testing::Test, SetOpener {
 protected:
  explicit SwapDevice(Duration check_interval = DaemonSet::kCheckInterval)
      : check_interval(check_interval) {}

  void write(Block block) {
    std::array<std::byte, kBlockBytes> bytes{};
    fill(bytes, model[block] = ++last_content_);
    blocks.write(block, bytes);
  }

  void discard(Block first, Block count) {
    model.erase(model.lower_bound(first), model.lower_bound(first + count));
    blocks.discard(first, count);
  }

  /// The answer, whenever it comes, must be what the block holds now.
  void start_read(Block block) {
    const uint64_t content = model.contains(block) ? model[block] : 0;
    ++reading_;
    blocks.read(block, [this, block, content](const Fetched& read) {
      --reading_;
      ++outcomes[read.outcome];
      if (read.outcome == Outcome::damaged) return;
      std::vector<std::byte> expected(content != 0 ? kBlockBytes : 0);
      fill(expected, content);
      EXPECT_TRUE(std::ranges::equal(read.bytes, expected)) << "block " << block;
    });
  }

  void step() {
    turn(loop);
    if (daemon && !daemon_is_stopped) turn(daemon->loop);
  }

  void run_until(const std::function<bool()>& condition) {
    for (const Time end = Time::clock::now() + 60s; !condition(); step()) {
      ASSERT_LT(Time::clock::now(), end);
    }
  }

  void fill_device() {
    for (Block block = 0; block < kBlocks; ++block) write(block);
    run_until([&] { return memory.own() < 32; });
  }

  void read_all() {
    for (Block block = 0; block < kBlocks; ++block) start_read(block);
    run_until([&] { return reading_ == 0; });
  }

  const Duration check_interval;
  TemporaryFolder folder;
  const std::filesystem::path socket = folder.path() / kPageSocket;
  std::unique_ptr<Daemon> daemon = std::make_unique<Daemon>(socket);
  bool daemon_is_stopped = false;
  EventLoop loop;
  Memory memory{loop.timers(), 1024, kPageBytes};
  MemoryDisk disk{loop.timers(), *DiskModel::named("none")};
  Scratch scratch{loop.timers(), memory, disk, *this,
                  [](const std::string& why) { FAIL() << why; }};
  Blocks blocks{memory, scratch};
  std::map<Block, uint64_t> model;
  std::map<Outcome, size_t> outcomes;

 private:
  std::unique_ptr<PrivateSet> open(Backing& backing) override {
    return std::make_unique<DaemonSet>(loop, memory, backing, socket, check_interval);
  }

  uint64_t last_content_ = 0;
  size_t reading_ = 0;
};

/// It never takes the daemon for silent, however busy the machine is.
struct PatientSwapDevice : SwapDevice {
  PatientSwapDevice() : SwapDevice(1h) {}
};

TEST_F(SwapDevice, KeepsEveryBlockWhateverBecomesOfTheDaemon) {
  Random random(1);
  for (int action = 0; action < 60'000; ++action) {
    const auto block = static_cast<Block>(random() % kBlocks);
    const uint64_t choice = random() % 2000;
    if (choice < 800) write(block);
    if (choice >= 800 && choice < 1600) start_read(block);
    if (choice >= 1600 && choice < 1620) discard(block, static_cast<Block>(random() % 40));
    if (choice >= 1620) step();
    if (choice == 1998) daemon_is_stopped = random() % 4 == 0;
    if (choice == 1999 && random() % 4 == 0) {
      daemon.reset();
      daemon = std::make_unique<Daemon>(socket);
    }
    run_until([&] { return memory.room() > 0; });
  }
  read_all();
  EXPECT_EQ(outcomes[Outcome::damaged], 0);
  EXPECT_GT(outcomes[Outcome::disk], 1000);
}

TEST_F(PatientSwapDevice, OffersPagesToTheOwnerOnceTheyAreOnDisk) {
  for (Block block = 0; block < 64; ++block) write(block);
  EXPECT_EQ(daemon->owner.pages_offered, 0);
  run_until([&] { return daemon->owner.pages_offered == 32; });
  EXPECT_EQ(disk.counters().written_bytes, 64 * kBlockBytes);
}

TEST_F(SwapDevice, GoesOnWhileTheDaemonIsStopped) {
  daemon_is_stopped = true;
  fill_device();
  read_all();
  EXPECT_EQ(outcomes[Outcome::disk] + outcomes[Outcome::local], kBlocks);
}

TEST_F(SwapDevice, GivesNoBytesForADamagedBlock) {
  fill_device();
  disk.inject({.corrupt_reads = true});
  read_all();
  EXPECT_GT(outcomes[Outcome::damaged], kBlocks - 64);
}

TEST_F(SwapDevice, FreesAPageWithItsSecondBlock) {
  write(7);
  write(300);
  discard(0, 8);
  EXPECT_EQ(scratch.counters().live_pages, 1);
  discard(300, 1);
  EXPECT_EQ(scratch.counters().live_pages, 0);
}

}  // namespace
}  // namespace pagelend::swap

#include "store/file_disk.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <fstream>
#include <future>

#include "store/file_backing.h"
#include "unit/store/rig.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;
using Kind = Transfer::Kind;

struct FileDiskTest : testing::TestWithParam<const char*> {
  void TearDown() override { fs::remove_all(folder); }

  std::error_code perform(const std::shared_ptr<DiskFile>& file, Kind kind, PageIndex index = 0,
                          const Frame& frame = {}) {
    Transfer transfer{kind, index * kPageBytes};
    if (frame) transfer.add(frame.bytes());
    std::error_code result;
    disk.submit(file, transfer, nullptr, [&](std::error_code error) {
      result = error;
      loop.stop();
    });
    loop.run();
    return result;
  }

  Frame page(uint64_t content) {
    Frame frame = memory.take_frame();
    fill(frame.bytes(), content);
    return frame;
  }

  std::vector<PageRead> read(const std::shared_ptr<DiskFile>& file,
                             const std::vector<PageIndex>& indexes) {
    std::vector<PageRead> pages;
    pages.reserve(indexes.size());
    for (const PageIndex index : indexes) pages.push_back({index, page(999)});
    FileBacking(disk, file).read(pages, nullptr, [&](std::vector<PageRead> result) {
      pages = std::move(result);
      loop.stop();
    });
    loop.run();
    return pages;
  }

  // Not in /tmp, which is often a tmpfs and then has no direct I/O.
  fs::path folder = fs::current_path() / fmt::format("file_disk_test.{}", getpid());
  std::shared_ptr<DiskFile> open_durable(const fs::path& path) {
    std::shared_ptr<DiskFile> file;
    disk.open_durable(path, [&](std::error_code, std::shared_ptr<DiskFile> opened, uint64_t) {
      file = std::move(opened);
      loop.stop();
    });
    loop.run();
    return file;
  }

  EventLoop loop;
  Memory memory{loop.timers(), 1024, kPageBytes};
  FileDisk disk{loop, folder, *DiskModel::named(GetParam())};
};

TEST_P(FileDiskTest, LaterDevicesGetQueuesOfTheirOwn) {
  FileDisk real(loop, folder, {});
  const auto open_on = [&](dev_t device) {
    return real.open_for_reading(std::make_shared<Fd>(real.open_temporary()),
                                 real.device() + device);
  };
  const auto hung = open_on(1);
  for (dev_t device = 2; device < 100; device += 2) {
    const auto first = open_on(device);
    const auto second = open_on(device + 1);
    ASSERT_NE(first->elsewhere, second->elsewhere);
    ASSERT_NE(first->elsewhere, hung->elsewhere);
    ASSERT_EQ(first->elsewhere, open_on(device)->elsewhere);
  }
}

bool all_zero(Bytes bytes) {
  return std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte{}; });
}

TEST_P(FileDiskTest, ATemporaryFileHasNoNameAndReadsAcrossGaps) {
  const auto file = disk.create_temporary();
  EXPECT_FALSE(perform(file, Kind::write, 3, page(3)));
  EXPECT_FALSE(perform(file, Kind::write, 120, page(120)));
  const auto pages = read(file, {3, 120});
  EXPECT_TRUE(pages[0].intact && holds(pages[0].frame.bytes(), 3));
  EXPECT_TRUE(pages[1].intact && holds(pages[1].frame.bytes(), 120));
  EXPECT_TRUE(fs::is_empty(folder));
  EXPECT_EQ(fs::status(folder).permissions(), fs::perms::owner_all);
}

TEST_P(FileDiskTest, ShortReadsComeBackRightAlsoPastTheEnd) {
  const auto file = disk.create_temporary();
  for (PageIndex index = 0; index < 4; ++index) {
    EXPECT_FALSE(perform(file, Kind::write, index, page(index)));
  }
  size_t pending = 0;
  for (PageIndex turn = 0; turn < 100; ++turn, ++pending) {
    const PageIndex first = turn % 5;
    FileBacking(disk, file)
        .read({{first, page(999)}, {first + 1, page(999)}},
              std::make_shared<Precedence>(Precedence{true}), [&](const auto& pages) {
                for (const PageRead& each : pages) {
                  const Bytes bytes = each.frame.bytes();
                  EXPECT_TRUE(each.intact &&
                              (each.index < 4 ? holds(bytes, each.index) : all_zero(bytes)));
                }
                if (--pending == 0) loop.stop();
              });
  }
  loop.run();
}

// A page that is missing makes the kernel wait inside the call, as a file system's tables can.
TEST_P(FileDiskTest, TheLoopsThreadNeverWaitsInsideARead) {
  Fd faults(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC)));
  if (!faults) GTEST_SKIP() << "needs a userfaultfd for the kernel's faults";
  const auto file = disk.create_temporary();
  ASSERT_FALSE(perform(file, Kind::write, 0, page(7)));
  void* start =
      mmap(nullptr, kPageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_THREAD_ID};
  uffdio_register missing{{reinterpret_cast<uintptr_t>(start), kPageBytes},
                          UFFDIO_REGISTER_MODE_MISSING};
  ASSERT_EQ(ioctl(faults.get(), UFFDIO_API, &api), 0);
  ASSERT_EQ(ioctl(faults.get(), UFFDIO_REGISTER, &missing), 0);
  auto waiting_thread = std::async(std::launch::async, [&] {
    const Fd closed_at_the_end = std::move(faults);
    uffd_msg fault{};
    return ::read(closed_at_the_end.get(), &fault, sizeof fault) > 0 ? fault.arg.pagefault.feat.ptid
                                                                     : 0;
  });
  const MutableBytes bytes(static_cast<std::byte*>(start), kPageBytes);
  Transfer transfer;
  transfer.add(bytes);
  disk.submit(file, transfer, nullptr, [this](std::error_code) { loop.stop(); });
  loop.run();
  EXPECT_THAT(waiting_thread.get(), testing::Not(testing::AnyOf(0, gettid())));
  EXPECT_TRUE(holds(bytes, 7));
  munmap(start, kPageBytes);
}

TEST_P(FileDiskTest, ARequestWaitsWhileNoThreadCanBeStarted) {
  pthread_attr_t usual;
  pthread_attr_t impossible;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, size_t{1} << 60U);
  pthread_setattr_default_np(&impossible);
  bool refusing = true;
  Timer relent(loop.timers(), [&] { refusing = pthread_setattr_default_np(&usual) != 0; });
  relent.start_in(50ms);
  EXPECT_FALSE(perform(disk.create_temporary(), Kind::write, 0, page(1)));
  EXPECT_FALSE(refusing);
}

TEST_P(FileDiskTest, AFileOfOddLengthEndsInZerosAndKeepsItsFlags) {
  std::ofstream(folder / "odd") << std::string(kPageBytes + 5, 'x');
  const Fd jobs(open((folder / "odd").c_str(), O_RDONLY));
  const int flags = fcntl(jobs.get(), F_GETFL);
  const auto pages =
      read(disk.open_for_reading(std::make_shared<Fd>(disk.reopen(jobs.get()))), {1, 2});
  EXPECT_TRUE(pages[0].intact && pages[1].intact);
  EXPECT_EQ(pages[0].frame.bytes()[4], std::byte{'x'});
  EXPECT_TRUE(all_zero(pages[0].frame.bytes().subspan(5)));
  EXPECT_TRUE(all_zero(pages[1].frame.bytes()));
  EXPECT_EQ(fcntl(jobs.get(), F_GETFL), flags);
}

TEST_P(FileDiskTest, OnlyASimulatedDiskUsesTheKernelsCache) {
  std::ofstream(folder / "volume").flush();
  const auto file = open_durable(folder / "volume");
  EXPECT_FALSE(perform(file, Kind::write, 0, page(1)));
  EXPECT_TRUE(holds(read(file, {0})[0].frame.bytes(), 1));
  const Fd fd(open((folder / "volume").c_str(), O_RDONLY));
  void* mapping = mmap(nullptr, kSectorBytes, PROT_READ, MAP_SHARED, fd.get(), 0);
  unsigned char cached = 0;
  ASSERT_EQ(mincore(mapping, kSectorBytes, &cached), 0);
  munmap(mapping, kSectorBytes);
  EXPECT_EQ(cached != 0, disk.model().simulated);
}

INSTANTIATE_TEST_SUITE_P(Models, FileDiskTest, testing::Values("real", "hdd", "none"));

struct PowerLossTest : FileDiskTest {};

TEST_P(PowerLossTest, ForgetsExactlyWhatWasNotSynced) {
  std::ofstream(folder / "volume").flush();
  const auto file = open_durable(folder / "volume");
  EXPECT_FALSE(perform(file, Kind::write, 0, page(1)));
  EXPECT_FALSE(perform(file, Kind::sync));
  EXPECT_FALSE(perform(file, Kind::write, 1, page(2)));
  disk.lose_power(0);
  std::vector<std::byte> left(2 * kPageBytes);
  const Fd fd(open((folder / "volume").c_str(), O_RDONLY));
  ASSERT_EQ(pread(fd.get(), left.data(), left.size(), 0), left.size());
  EXPECT_TRUE(holds(std::span(left).first(kPageBytes), 1));
  EXPECT_TRUE(all_zero(std::span(left).last(kPageBytes)));
}

INSTANTIATE_TEST_SUITE_P(Models, PowerLossTest, testing::Values("none"));

}  // namespace
}  // namespace pagelend

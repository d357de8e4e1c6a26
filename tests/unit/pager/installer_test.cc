#include "heap/linux/installer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <future>
#include <map>
#include <thread>

namespace pagelend::pager {
namespace {

using Status = Userfault::Status;

/// Pages of this process, under a real userfaultfd.
struct InstallerTest : testing::Test, Installer::Client {
  static constexpr size_t kPages = 16;

  void SetUp() override {
    const Fd device(open("/dev/userfaultfd", O_RDWR | O_CLOEXEC));
    userfault =
        Userfault(Fd(ioctl(device.get(), USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK)), 1min);
    if (!userfault.enable()) GTEST_SKIP() << "this user may not have a userfaultfd";
    ASSERT_TRUE(userfault.watch({range_of(0).start, range_of(kPages).start}));
  }
  void TearDown() override {
    userfault.unwatch({range_of(0).start, range_of(kPages).start});
    munmap(memory, kPages * kPageBytes);
  }

  Range range_of(size_t number) const {
    const uintptr_t start = std::bit_cast<uintptr_t>(memory) + number * kPageBytes;
    return {start, start + kPageBytes};
  }
  void install(size_t number, size_t waiters = 0) {
    results.erase(number);
    installer.install(*this, {.key = number, .range = range_of(number), .waiters = waiters}, page);
  }
  void installed(const Installer::Install& install, Userfault::Filled filled,
                 Bytes /*page*/) override {
    EXPECT_TRUE(results.emplace(install.key, filled.status).second);
    if (filled.overlap) overlapped.push_back(install.key);
  }
  size_t present_pages() const {
    std::array<unsigned char, 2 * kPages> halves{};
    mincore(memory, kPages * kPageBytes, halves.data());
    return static_cast<size_t>(std::ranges::count(halves, 1)) / 2;
  }
  /// Another thread discards all pages. `meanwhile` is repeated until its event has been read.
  void discard(const std::function<void()>& meanwhile) {
    const std::jthread discarder([this] { madvise(memory, kPages * kPageBytes, MADV_DONTNEED); });
    do meanwhile();
    while (!read());
  }
  /// False if there was no message.
  bool read() {
    std::array<uffd_msg, 4> room{};
    installer.finish();
    return !userfault.read(room).empty();
  }

  void* memory =
      mmap(nullptr, kPages* kPageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const std::vector<std::byte> page = std::vector(kPageBytes, std::byte{7});
  Userfault userfault{Fd()};
  Timers timers;
  Installer installer{timers, userfault};
  std::map<uint64_t, Status> results;
  std::vector<uint64_t> overlapped;
};

TEST_F(InstallerTest, AnAwaitedPageIsInstalledAtOnceAndItsThreadWoken) {
  std::byte seen{};
  std::jthread reader([&] { seen = static_cast<volatile std::byte*>(memory)[kPageBytes + 5]; });
  while (!read()) std::this_thread::yield();
  install(1, 1);
  reader.join();
  EXPECT_EQ(seen, std::byte{7});
  EXPECT_EQ(results.at(1), Status::done);
}

TEST_F(InstallerTest, AWithdrawnInstallNeverHappens) {
  install(3);
  installer.withdraw();
  EXPECT_EQ(results.at(3), Status::busy);
  timers.fire_due();
  EXPECT_EQ(present_pages(), 0);
}

TEST_F(InstallerTest, AReadDoesNotWaitThoughTheJobHasMadeItsUserfaultfdBlock) {
  std::array<uffd_msg, 1> room{};
  const iovec all{room.data(), sizeof room};
  if (preadv2(userfault.fd(), &all, 1, -1, RWF_NOWAIT) < 0 && errno == EOPNOTSUPP)
    GTEST_SKIP() << "it takes Linux 6.10";
  fcntl(userfault.fd(), F_SETFL, 0);
  auto read = std::async(std::launch::async, [&] { return userfault.read(room).size(); });
  if (read.wait_for(10s) == std::future_status::timeout) madvise(memory, kPageBytes, MADV_DONTNEED);
  EXPECT_EQ(read.get(), 0);
}

TEST_F(InstallerTest, EachPageOfARunHasItsOwnResult) {
  const std::vector<std::byte> half(kOsPageBytes, std::byte{9});
  userfault.fill({range_of(2).start, range_of(2).start + kOsPageBytes}, half.data(), true);
  for (size_t number = 0; number < 4; ++number) install(number);
  EXPECT_TRUE(results.empty());
  timers.fire_due();
  EXPECT_EQ(overlapped, std::vector<uint64_t>{2});
  for (size_t number = 0; number < 4; ++number) ASSERT_EQ(results.at(number), Status::done);
  for (size_t number = 0; number < 8; ++number) {
    EXPECT_EQ(static_cast<uint8_t*>(memory)[number * kOsPageBytes], number == 4 ? 9 : 7);
  }
}

TEST_F(InstallerTest, NoPageOutlivesADiscardThatRacesWithInstalls) {
  for (size_t number = 0; number < kPages; ++number) results[number] = Status::done;
  for (int round = 0; round < 300; ++round) {
    discard([this] {
      for (size_t number = 0; number < kPages; ++number) {
        if (results.contains(number)) install(number);
      }
    });
    ASSERT_EQ(results.size(), kPages);
    ASSERT_EQ(present_pages(), 0);
  }
}

}  // namespace
}  // namespace pagelend::pager

#include "swap/area.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <atomic>
#include <semaphore>

#include "unit/config/temporary_folder.h"

namespace pagelend::swap {
namespace {

using Kind = Transfer::Kind;
using Content = std::vector<std::byte>;

constexpr size_t kExtentBytes = 3 * kSectorBytes;
constexpr size_t kReservedBytes = 2 * kExtentBytes;

Content counting(size_t sectors) {
  Content content(sectors * kSectorBytes);
  for (size_t i = 0; i < content.size(); ++i) content[i] = std::byte(i / kSectorBytes + 1);
  return content;
}

/// A plain file stands for the device. Each reservation has two extents, in falling order, and
/// every other extent of the device is somebody else's.
class SwapArea : public testing::Test {
 protected:
  void TearDown() override { journal.release(100); }

  Reservation reserve() {
    journal.acquire();
    if (is_full) throw std::system_error(std::make_error_code(std::errc::no_space_on_device));
    const uint64_t first = 4 * kExtentBytes * reservations++;
    return {{first + 3 * kExtentBytes, kExtentBytes}, {first + kExtentBytes, kExtentBytes}};
  }

  void submit(Kind kind, uint64_t offset, Content& content) {
    Transfer transfer{kind, offset};
    transfer.add(content);
    ++awaited;
    area.submit(file_, transfer, nullptr, [this](std::error_code error) {
      last_error = error;
      if (--awaited == 0 || area.is_starved()) loop.stop();
    });
  }

  Content read(uint64_t offset, size_t bytes) {
    Content content(bytes);
    submit(Kind::read, offset, content);
    loop.run();
    return content;
  }

  TemporaryFolder folder;
  std::shared_ptr<const Fd> device =
      std::make_shared<const Fd>(open(folder.path().c_str(), O_TMPFILE | O_RDWR, 0600));
  std::counting_semaphore<> journal{1};
  std::atomic<bool> is_full = false;
  size_t awaited = 0;
  std::error_code last_error;
  EventLoop loop;
  size_t reservations = 0;
  Area area{loop,
            folder.path(),
            *DiskModel::named("none"),
            {device, 0, [this](uint64_t) { return reserve(); }},
            [this] { loop.stop(); }};

 private:
  std::shared_ptr<DiskFile> file_ = area.create_temporary();
};

TEST_F(SwapArea, WritesOnlyWhereItHasReserved) {
  journal.release(100);
  Content content = counting(16);
  submit(Kind::write, kSectorBytes, content);
  while (awaited > 0) loop.run();
  EXPECT_EQ(read(kSectorBytes, content.size()), content);
  for (size_t extent = 0; extent < 12; extent += 2) {
    Content others(kExtentBytes, std::byte{1});
    pread(device->get(), others.data(), kExtentBytes, static_cast<off_t>(extent * kExtentBytes));
    EXPECT_EQ(others, Content(kExtentBytes)) << "extent " << extent;
  }
}

TEST_F(SwapArea, ServesReadsAndSaysSoWhileTheJournalIsStuck) {
  Content content = counting(kReservedBytes / kSectorBytes);
  submit(Kind::write, 0, content);
  loop.run();
  submit(Kind::write, kReservedBytes, content);
  loop.run();
  ASSERT_TRUE(area.is_starved());
  EXPECT_EQ(read(0, kReservedBytes), content);
  EXPECT_EQ(awaited, 1U);

  journal.release(100);
  loop.run();
  EXPECT_FALSE(area.is_starved());
  EXPECT_EQ(read(kReservedBytes, kReservedBytes), content);
}

TEST_F(SwapArea, FailsOnlyTheWritesThatDoNotFit) {
  is_full = true;
  journal.release(100);
  Content content = counting(1);
  submit(Kind::write, 0, content);
  loop.run();
  EXPECT_FALSE(last_error);
  submit(Kind::write, kReservedBytes, content);
  while (awaited > 0) loop.run();
  EXPECT_EQ(last_error, std::errc::no_space_on_device);
}

}  // namespace
}  // namespace pagelend::swap

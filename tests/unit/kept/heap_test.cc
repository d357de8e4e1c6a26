#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <thread>

#include "store/shelves.h"
#include "unit/kept/kept_memory.h"

namespace pagelend::test {
namespace {

TEST(KeptHeap, ARecordCountsOnlyUnderAnOwnerThatDoes) {
  const KeptMemory memory;
  const kept::Heap heap(memory.records.get(), memory.frames.get());
  kept::Record<kept::Job> job(kept::kNobody, {.descriptors = {7}}, kept::tail_of("a step"));
  const kept::Record<kept::Scratch> scratch(job.id(), {{8}});
  auto doubt = kept::Record<kept::Doubt>(scratch.id(), {}, kept::tail_of("why"));
  EXPECT_TRUE(memory.left().estate.named_descriptors().empty());

  job.set_owner(0);
  const auto left = memory.left();
  std::set<int> named;
  for (const auto& [descriptor, owners] : left.estate.named_descriptors()) named.insert(descriptor);
  EXPECT_EQ(named, (std::set{7, 8}));
  EXPECT_EQ(left.estate.root().the<kept::Job>().text(), "a step");
  EXPECT_EQ(left.estate.root().the<kept::Job>().doubt(), "why");
  doubt = {};
  EXPECT_FALSE(memory.left().estate.root().the<kept::Job>().doubt());
}

TEST(KeptHeap, GivesItsMemoryBack) {
  const KeptMemory memory;
  const kept::Heap heap(memory.records.get(), memory.frames.get());
  const auto bytes = [&] {
    struct stat status{};
    fstat(memory.records.get(), &status);
    return static_cast<size_t>(status.st_blocks) * 512;
  };
  constexpr size_t kRecords = 10'000;
  std::vector<kept::Record<kept::LentBlock>> records(kRecords);
  for (auto& record : records) record = {0, {}};
  EXPECT_LT(bytes(), kRecords * sizeof(kept::LentBlock) * 9 / 8);
  records.clear();
  EXPECT_LE(bytes(), kept::SlabHeader::kSlabBytes);
}

constexpr kept::Id kOwner = 0;
constexpr PageIndex kIndexes = 500;

std::vector<std::byte> string_of(PageIndex index) {
  return std::vector(200 + size_t{index} % 7 * 100, static_cast<std::byte>(index));
}

/// Puts and erases for ever. `is_there` is 1 only while a string is certain to be there.
[[noreturn]] void churn(const KeptMemory& kept, std::span<volatile uint8_t> is_there,
                        uint64_t seed) {
  const kept::Heap heap(kept.records.get(), kept.frames.get());
  Timers timers;
  Memory memory(timers, 4096, kPageBytes);
  Shelves shelves(memory, kOwner);
  for (Random random(seed);;) {
    const auto index = static_cast<PageIndex>(random() % kIndexes);
    const bool was_there = is_there[index] != 0;
    is_there[index] = 0;
    kept::in_order();
    was_there ? shelves.erase(index) : shelves.put(index, string_of(index));
    kept::in_order();
    is_there[index] = was_there ? 0 : 1;
  }
}

TEST(KeptHeap, ShelvesAreWholeWheneverTheirDaemonIsKilled) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const KeptMemory memory;
    void* shared =
        mmap(nullptr, kIndexes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    const std::span is_there(static_cast<volatile uint8_t*>(shared), kIndexes);
    const pid_t daemon = fork();
    if (daemon == 0) churn(memory, is_there, seed);
    while (std::count(is_there.begin(), is_there.end(), 1) < kIndexes / 3)
      std::this_thread::yield();
    kill(daemon, SIGKILL);
    waitpid(daemon, nullptr, 0);

    std::set<PageIndex> found;
    Shelves::for_each(memory.left().estate.root(), [&](PageIndex index, Bytes bytes) {
      const std::vector<std::byte> right = string_of(index);
      EXPECT_TRUE(std::ranges::equal(bytes.first(right.size()), right)) << index;
      found.insert(index);
    });
    for (PageIndex index = 0; index < kIndexes; ++index) {
      EXPECT_TRUE(is_there[index] == 0 || found.contains(index)) << index;
    }
    munmap(shared, kIndexes);
  }
}

}  // namespace
}  // namespace pagelend::test

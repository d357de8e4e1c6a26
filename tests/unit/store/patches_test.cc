#include "store/patches.h"

#include <gtest/gtest.h>

#include <random>
#include <ranges>
#include <thread>

#include "unit/store/rig.h"

namespace pagelend {
namespace {

using Slot = Patches::Slot;
using Content = std::array<std::byte, kPageBytes>;

Content content_of(uint64_t number) {
  Content content{};
  fill(content, number);
  return content;
}

TEST(Sketch, NamesEveryChangedBlockAndFewOthers) {
  const Sketcher sketcher;
  std::mt19937_64 random(1);
  size_t changed_blocks = 0;
  size_t named_blocks = 0;
  for (uint64_t round = 0; round < 5000; ++round) {
    // Equal changes to equal words are the hardest to tell apart.
    Content page = round % 2 == 0 ? Content{} : content_of(round);
    const Content old = page;
    for (uint64_t left = round % 300; left > 0; --left) page[random() % 1024 * 8] ^= std::byte{1};
    Blocks changed;
    for (size_t at = 0; at < kPageBytes; ++at) {
      if (page[at] != old[at]) changed.set(at / kBlockBytes);
    }
    const Blocks named = sketcher(page).sketch.changes_since(sketcher(old).sketch);
    ASSERT_EQ(named & changed, changed);
    ASSERT_EQ(sketcher(page).mac == sketcher(old).mac, changed.none());
    const auto by_halves = Sketcher::under(sketcher.key().data(), page.data(), false);
    ASSERT_EQ(sketcher(page).mac, by_halves.mac);
    ASSERT_TRUE(sketcher(page).sketch.changes_since(by_halves.sketch).none());
    if (changed.count() > 4) continue;
    changed_blocks += changed.count();
    named_blocks += named.count();
  }
  EXPECT_LT(named_blocks, changed_blocks * 5 / 4);
}

/// A page of a process, as the pager treats it.
struct Page {
  Content content;
  std::optional<Slot> slot;
  bool resident = true;
  bool dirty = true;
};

struct PatchesTest : testing::Test, Rig {
  PatchesTest() { owner.wants_bytes = false; }

  Frame frame_of(const Page& page) {
    EXPECT_TRUE(run_until([this] { return memory.own() < pool.pages() + memory.limit() / 16; }));
    return memory.copy_to_frame(page.content);
  }

  void evict(Page& page, bool with_bytes = false) {
    if (!std::exchange(page.resident, false)) return;
    if (!std::exchange(page.dirty, false)) {
      return patches.evicted(*page.slot, with_bytes ? frame_of(page) : Frame(), 0);
    }
    const std::optional<Slot> before = page.slot;
    page.slot = patches.store(before, page.content, 0);
    if (!page.slot) page.slot = scratch.store(frame_of(page), 0);
    if (before) patches.release(*before);
  }

  void read(Page& page) {
    if (page.resident) return;
    patches.fetch(*page.slot, Urgency::fault, [&](const Fetched& fetched) {
      EXPECT_TRUE(std::ranges::equal(fetched.bytes, page.content));
      page.resident = true;
    });
    ASSERT_TRUE(run_until([&] { return page.resident; }));
  }

  void write(Page& page, size_t bytes) {
    read(page);
    page.dirty = true;
    if (page.slot && !patches.follow_changes(*page.slot))
      patches.release(*std::exchange(page.slot, {}));
    for (; bytes > 0; --bytes) page.content[random() % kPageBytes] = std::byte(random());
  }

  std::vector<Page> evicted_pages(size_t count) {
    std::vector<Page> pages;
    while (pages.size() < count) evict(pages.emplace_back(content_of(pages.size() + 1)));
    run_for(1s);
    return pages;
  }

  std::mt19937_64 random{2};
  ptrdiff_t fixed = 0;
  Patches::Pool pool{[this](ptrdiff_t pages) { fixed += pages; }};
  Scratch scratch{timers, memory, disk, owner, [](const std::string& reason) { FAIL() << reason; }};
  Patches patches{memory, scratch, pool};
};

TEST_F(PatchesTest, SmallChangesAreNeverWritten) {
  std::vector<Page> pages = evicted_pages(100);
  for (int round = 0; round < 10; ++round) {
    for (Page& page : pages) write(page, 3);
    for (Page& page : pages) evict(page);
  }
  for (Page& page : pages) read(page);
  EXPECT_EQ(scratch.counters().stored_pages, 100);
}

TEST_F(PatchesTest, APatchKeepsOnlyTheWordsThatDifferFromItsBase) {
  Page page = evicted_pages(1).front();
  for (int round = 0; round < 200; ++round) {
    write(page, 1);
    evict(page);
  }
  EXPECT_EQ(scratch.counters().stored_pages, 1);
  for (size_t at = 0; at <= kPageBytes; at += kLineBytes) {
    write(page, 0);
    std::copy_n(content_of(1).begin(), at, page.content.begin());
    evict(page);
  }
  write(page, 0);
  evict(page);
  EXPECT_EQ(scratch.counters().stored_pages, 1);
  EXPECT_EQ(pool.pages(), 0);
  read(page);
}

TEST_F(PatchesTest, ASparsePageIsAPatchAloneUntilItStaysUnused) {
  std::vector<Page> pages(200);
  for (Page& page : pages) write(page, 20);
  for (Page& page : pages) evict(page);
  for (size_t evictions = 0; evictions < 4 * memory.limit(); ++evictions) {
    pool.tick();
    read(pages[0]);
    evict(pages[0]);
  }
  EXPECT_EQ(scratch.counters().stored_pages, 199);
  EXPECT_EQ(pool.pages(), 1);
  for (Page& page : pages) read(page);
}

TEST_F(PatchesTest, AnUnusedPatchStaysWhileTheNodeHasNoRoomForItsPage) {
  std::vector<Page> pages(200);
  for (Page& page : pages) write(page, 20);
  for (Page& page : pages) evict(page);
  const size_t rest = memory.limit() - memory.own();
  memory.force_charge(rest);
  for (size_t evictions = 0; evictions < 4 * memory.limit(); ++evictions) pool.tick();
  EXPECT_EQ(memory.own(), memory.limit());
  memory.release(rest);
  for (Page& page : pages) read(page);
}

TEST_F(PatchesTest, TheyKeepToAnEighthOfTheNode) {
  std::vector<Page> pages = evicted_pages(memory.limit());
  for (int round = 0; round < 3; ++round) {
    for (Page& page : pages) {
      write(page, 8);
      evict(page);
      ASSERT_LE(pool.pages(), memory.limit() / 8);
    }
  }
  EXPECT_GT(pool.pages(), memory.limit() / 16);
}

TEST_F(PatchesTest, PagesThatAreOnlyReadAreSoonNotWatched) {
  std::vector<Page> pages = evicted_pages(1000);
  for (Page& page : pages) read(page);
  EXPECT_GT(pool.pages(), 30);
  for (Page& page : pages) evict(page);
  for (Page& page : pages) read(page);
  EXPECT_LE(pool.pages(), 1);
}

TEST_F(PatchesTest, WatchesLeaveHalfOfTheReserve) {
  std::vector<Page> pages = evicted_pages(1000);
  const size_t rest = memory.usable() + memory.tuning().reserve / 2 - 2 - memory.own();
  memory.force_charge(rest);
  for (Page& page : pages) read(page);
  EXPECT_GT(pool.pages(), 0);
  EXPECT_LE(memory.own(), memory.usable() + memory.tuning().reserve / 2);
  memory.release(rest);
}

/// The first `noise` bytes cannot be compressed. The rest suits grouping for odd numbers only.
Content compressible(uint64_t number, size_t noise) {
  Content content = content_of(number);
  for (size_t at = noise; at < kPageBytes; ++at) {
    if (number % 2 == 0 || at % 8 != 0) content[at] = std::byte{1};
  }
  return content;
}

TEST_F(PatchesTest, CompressedPagesKeepToAQuarterAndAreWrittenOnlyWhenTheyStopPaying) {
  EXPECT_FALSE(patches.compress(content_of(1)));
  std::vector<Page> pages;
  while (patches.may_compress(false)) {
    const Content content = compressible(pages.size() / 500, random() % 2000);
    if (const auto slot = patches.compress(content)) pages.push_back({content, slot, false, false});
    ASSERT_LE(pool.pages(), memory.limit() / 4);
  }
  EXPECT_GT(pages.size(), memory.limit() / 2);
  for (Page page : pages) read(page);
  EXPECT_EQ(scratch.counters().stored_pages, 0);

  Page sparse;
  sparse.content = {};
  write(sparse, 20);
  evict(sparse);
  for (size_t turn = 0; turn <= pages.size(); ++turn) {
    patches.write_out_compressed();
    run_for(10ms);
  }
  EXPECT_EQ(scratch.counters().stored_pages, pages.size());
  EXPECT_EQ(pool.pages(), 1);
  for (Page& page : pages) read(page);
}

TEST_F(PatchesTest, ADamagedCompressedPageIsFoundOut) {
  const Slot slot = patches.compress(compressible(2, 1000)).value();
  const_cast<std::byte&>(patches.published()->patch_of(slot)[500]) ^= std::byte{1};  // NOLINT
  std::optional<Outcome> outcome;
  patches.fetch(slot, Urgency::fault, [&](const Fetched& fetched) { outcome = fetched.outcome; });
  EXPECT_EQ(outcome, Outcome::damaged);
}

// All are patches alone, so another page's would pass its check too.
TEST_F(PatchesTest, AnotherThreadNeverTakesAPatchThatIsBeingMovedForItsOwn) {
  const auto store = [&](uint64_t number) {
    Content content{};
    fill(std::span(content).first(800), number);
    return patches.store({}, content, 0).value();
  };
  for (int round = 0; round < 200; ++round) {
    std::vector<Slot> others;
    for (uint64_t number = 2; number < 40; ++number) others.push_back(store(number));
    const Slot own = store(1);
    const Bytes packed = patches.published()->patch_of(own);
    const std::vector<std::byte> right(packed.begin(), packed.end());
    std::atomic<int> copies = 0;
    std::jthread reader([&, published = patches.published()](const std::stop_token& stop) {
      for (Patch::Room room; !stop.stop_requested(); ++copies) {
        const auto copy = published->copy(own, PublishedPatches::kZeros, room);
        EXPECT_TRUE(!copy || std::ranges::equal(*copy, right));
      }
    });
    while (copies == 0) std::this_thread::yield();
    for (const Slot other : others | std::views::reverse) {
      patches.release(other);
      patches.release(store(99));
    }
    EXPECT_NE(patches.published()->patch_of(own).data(), packed.data());
    reader = {};
    patches.release(own);
  }
}

TEST_F(PatchesTest, EveryCopyOfAForkedPageKeepsItsOwnContent) {
  owner.lender = FakeOwner::Lender::answering;
  std::vector<Page> pages = evicted_pages(20);
  pages.resize(30);
  for (int step = 0; step < 30000; ++step) {
    Page& page = pages[random() % pages.size()];
    const uint64_t choice = random() % 16;
    if (step % 500 == 499) {
      for (size_t evictions = 0; evictions < 4 * memory.limit(); ++evictions) pool.tick();
      run_for(1s);
    } else if (choice == 0) {
      const Page parent = pages[random() % pages.size()];
      if (parent.slot) patches.retain(*parent.slot);
      if (page.slot) patches.release(*page.slot);
      page = parent;
    } else if (choice < 8) {
      evict(page, choice == 1);
      // The fake owner knows a page only if it was away when it was written.
      run_for(1s);
    } else {
      choice < 10 ? read(page) : write(page, random() % 64 == 0 ? 500 : random() % 4);
    }
  }
  for (Page& page : pages) {
    read(page);
    if (page.slot) patches.release(*page.slot);
  }
  run_for(1s);
  EXPECT_EQ(scratch.counters().live_pages, 0);
  EXPECT_EQ(fixed, 0);
  EXPECT_EQ(memory.own(), 0);
}

}  // namespace
}  // namespace pagelend

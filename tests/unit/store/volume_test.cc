#include <gmock/gmock.h>

#include "store/checksum.h"
#include "store/file_backing.h"
#include "unit/store/volume_rig.h"

namespace pagelend::volume {
namespace {

using testing::AnyOf;
using testing::HasSubstr;
constexpr uint64_t kZeros = VolumeRig::kZeros;
constexpr uint64_t kError = VolumeRig::kError;

struct VolumeTest : testing::Test {
  void SetUp() override { restart_on(VolumeRig::create(1U << 20U)); }

  void restart_on(std::shared_ptr<MemoryFile> file, size_t memory_pages = 1024) {
    rig.emplace(std::move(file), memory_pages);
    ASSERT_TRUE(rig->open()) << rig->open_error;
  }
  void lose_power() { restart_on(rig->file->after_power_loss(rig->random)); }
  void save(PageIndex page, uint64_t content) {
    ASSERT_FALSE(rig->write(page, content));
    ASSERT_FALSE(rig->flush());
  }
  void expect_space_for(size_t live_pages) {
    rig->run_for(10s);
    EXPECT_LE(rig->file->allocated_bytes(), 2 * live_pages * kPageBytes + Cleaner::kAllowanceBytes);
  }

  std::optional<VolumeRig> rig;
};

TEST_F(VolumeTest, DamageToAnyOneSlotNeverRevivesAnOlderVersion) {
  const std::array<PageIndex, 3> pages{0, 1, 5000};
  for (uint64_t version = 1; version <= 3; ++version) {
    for (const PageIndex page : pages) save(page, version * 10000 + page);
  }
  const MemoryFile sound = *rig->file;
  size_t errors = 0;
  for (uint64_t at = 100; at < sound.size(); at += kPageBytes) {
    const auto damaged = std::make_shared<MemoryFile>(sound);
    damaged->byte_at(at) ^= std::byte{4};
    restart_on(damaged);
    for (const PageIndex page : pages) {
      const uint64_t found = rig->read(page);
      EXPECT_THAT(found, AnyOf(30000 + page, kError)) << "slot " << at / kPageBytes;
      errors += found == kError ? 1 : 0;
    }
  }
  // Each page fails through itself, its leaf and the top node. Either root alone is enough.
  EXPECT_EQ(errors, 3 * pages.size());
}

TEST_F(VolumeTest, ADamagedMapLeavesTheRestReadableAndNothingWritable) {
  save(5000, 1);
  save(0, 2);
  rig->file->byte_at(rig->file->size() - 2 * kPageBytes) ^= std::byte{1};
  restart_on(rig->file);
  EXPECT_EQ(rig->read(0), kError);
  EXPECT_EQ(rig->read(1), kError);
  EXPECT_FALSE(rig->volume->log().is_hole(1));
  EXPECT_EQ(rig->read(5000), 1);
  EXPECT_EQ(rig->write(5000, 3), std::errc::operation_not_permitted);
}

TEST_F(VolumeTest, AStrictVolumeThatWaitsForItsWitnessesLeavesBuffersToOthers) {
  restart_on(rig->file, 8192);
  const auto time_to_write = [this] {
    const Time began = rig->timers.now();
    for (PageIndex page = 0; page < 2000; ++page) EXPECT_FALSE(rig->write(page, 1));
    EXPECT_FALSE(rig->flush());
    return rig->timers.now() - began;
  };
  const Duration alone = time_to_write();

  rig->resources.witness = [](const auto&, const Root& root, const auto& noted) {
    if (!root.strict) noted();
  };
  std::optional<Volume> strict;
  const auto file = VolumeRig::create(1U << 20U);
  load_contents(rig->memory, rig->disk, file, file->size(), [&](auto contents, const auto&) {
    contents->root.strict.id = 1;
    strict.emplace(rig->resources, rig->resident, "strict", std::move(contents));
  });
  ASSERT_TRUE(rig->run_until([&] { return strict.has_value(); }));
  PageIndex written = 0;
  for (PageIndex region = 0; region == written && region < 1024; ++region) {
    strict->begin_write(region * kFanout, [&](std::error_code, const Frame& frame) {
      strict->write(written * kFanout, frame, 0, kPageBytes, [&](std::error_code) { ++written; });
    });
    rig->run_for(100ms);
  }
  ASSERT_LT(written, 1024) << "its writes never waited";
  EXPECT_LT(time_to_write(), 2 * alone);
}

TEST_F(VolumeTest, ADamagedPageIsHealedByWritingIt) {
  save(7, 1);
  rig->file->byte_at(kFirstSlot * kPageBytes) ^= std::byte{1};
  restart_on(rig->file);
  EXPECT_EQ(rig->read(7), kError);
  EXPECT_GT(rig->disk.counters().errors, 0);
  save(7, 2);
  lose_power();
  EXPECT_EQ(rig->read(7), 2);
}

TEST_F(VolumeTest, AnUnreadableSectorInOrBetweenTheRootsLosesNothing) {
  save(0, 1);
  const auto file = rig->file;
  for (const Slot slot : {kSpareRootSlot, Slot{30}, kMainRootSlot}) {
    rig.emplace(file).bad_byte = slot * kPageBytes;
    ASSERT_TRUE(rig->open()) << rig->open_error;
    EXPECT_GT(rig->disk.counters().errors, 0);
    EXPECT_EQ(rig->bad_byte.has_value(), slot == 30) << "a root is written again";
    EXPECT_EQ(rig->read(0), 1);
  }
}

TEST_F(VolumeTest, AnUnreadableMainRootLosesNothingAfterACrashInACommit) {
  for (uint64_t content = 1; content < 1000; content += 2) {
    save(0, content);
    ASSERT_FALSE(rig->write(0, content + 1));
    rig->volume->flush([](std::error_code) {});
    rig->run_for(static_cast<int64_t>(content % 40) * 1ms);
    const auto file = rig->file->after_power_loss(rig->random);
    rig.emplace(file).bad_byte = kMainRootSlot * kPageBytes;
    ASSERT_TRUE(rig->open()) << rig->open_error;
    ASSERT_THAT(rig->read(0), AnyOf(content, content + 1));
  }
}

TEST_F(VolumeTest, ADamagedMainRootLosesNothingBesideASpareThatACrashHasTorn) {
  save(0, 1);
  MemoryFile before = *rig->file;
  save(0, 2);
  const MemoryFile after = *rig->file;
  const auto put_back = [&](MemoryFile& file, uint64_t first, size_t bytes) {
    for (uint64_t at = first; at < first + bytes; ++at) file.byte_at(at) = before.byte_at(at);
  };
  for (const uint64_t unwritten : {size_t{0}, kSectorBytes}) {
    const auto file = std::make_shared<MemoryFile>(after);
    put_back(*file, kSpareRootSlot * kPageBytes + unwritten, kSectorBytes);
    put_back(*file, kMainRootSlot * kPageBytes, kPageBytes);
    file->byte_at(kMainRootSlot * kPageBytes + 20) ^= std::byte{1};
    ASSERT_NO_FATAL_FAILURE(restart_on(file));
    EXPECT_EQ(rig->read(0), 2);
    EXPECT_EQ(rig->disk.counters().writes, 2) << "both roots are written again";
  }
}

TEST_F(VolumeTest, ADraftThatNothingVouchesForIsReadAndNeverWrittenOverTheRoots) {
  save(0, 1);
  const auto file = std::make_shared<MemoryFile>(*rig->file);
  for (const Slot slot : {kMainRootSlot, kSpareRootSlot}) {
    for (size_t at = 0; at < kPageBytes; ++at) file->byte_at(slot * kPageBytes + at) = {};
  }
  ASSERT_NO_FATAL_FAILURE(restart_on(file));
  EXPECT_EQ(rig->read(0), 1);
  EXPECT_TRUE(rig->write(0, 2));
  EXPECT_TRUE(rig->volume->log().doubts_its_root());
  EXPECT_EQ(rig->disk.counters().writes, 0);
}

TEST(VolumeFormat, ADraftStandsInAloneOnlyIfNoReleaseWithoutDraftsCanHaveWrittenTheFile) {
  const std::vector<std::byte> garbage(kPageBytes, std::byte{7});
  std::vector<std::byte> draft(kPageBytes);
  encode_root({.size_bytes = 5, .volume_id = 9}, draft);
  EXPECT_EQ(choose_root(garbage, garbage, draft).root.volume_id, 9);
  encode_root({.size_bytes = 5, .version = 1}, draft);
  EXPECT_THROW(choose_root(garbage, garbage, draft), std::runtime_error);
  std::vector<std::byte> damaged = draft;
  damaged[1000] ^= std::byte{1};
  EXPECT_EQ(choose_root(garbage, damaged, draft).root.size_bytes, 5);
}

TEST(VolumeFormat, AFileThatWasNeverSavedToIsKnownByItsOriginToBeOfAReleaseWithDrafts) {
  const std::vector<std::byte> no_draft(kPageBytes);
  EXPECT_TRUE(predates_drafts({.version = 1}, no_draft));
  EXPECT_FALSE(predates_drafts({.origin = Origin::of("v", {1, 1}), .version = 1}, no_draft));
}

TEST_F(VolumeTest, ErasuresOnAFullNodeStayWithinItsMemory) {
  constexpr PageIndex kLeaves = 64;
  for (PageIndex leaf = 0; leaf < kLeaves; ++leaf) {
    for (const PageIndex page : {0, 1}) ASSERT_FALSE(rig->write(leaf * kFanout + page, 1));
  }
  for (PageIndex page = 2; page < 2 * kFanout; ++page)
    ASSERT_FALSE(rig->write(kLeaves * kFanout + page, 1));
  ASSERT_FALSE(rig->flush());
  lose_power();
  for (PageIndex page = 2; page < 2 * kFanout; ++page)
    ASSERT_EQ(rig->read(kLeaves * kFanout + page), 1);
  ASSERT_FALSE(rig->write(1, 2));
  rig->memory.force_charge(rig->memory.room());
  size_t erased = 0;
  for (PageIndex leaf = 0; leaf < kLeaves; ++leaf) {
    rig->volume->erase(leaf * kFanout, leaf * kFanout + 1,
                       [&](std::error_code error) { erased += !error; });
    ASSERT_LE(rig->memory.own(), rig->memory.limit());
  }
  EXPECT_TRUE(rig->run_until([&] { return erased == kLeaves; }));
}

TEST_F(VolumeTest, AnUnreadableSectorFailsOnlyItsOwnPageOfARequest) {
  for (PageIndex page = 0; page < 8; ++page) ASSERT_FALSE(rig->write(page, page + 1));
  ASSERT_FALSE(rig->flush());
  rig->bad_byte = (kFirstSlot + 3) * kPageBytes;
  FileBacking backing(rig->disk, std::make_shared<ShuffledFile>(rig->timers, rig->random, rig->file,
                                                                rig->bad_byte));
  const auto intact_of = [&](std::initializer_list<Slot> places) {
    std::vector<PageRead> pages;
    for (const Slot place : places) pages.push_back({kFirstSlot + place, rig->memory.take_frame()});
    std::vector<bool> intact;
    backing.read(std::move(pages), nullptr, [&](const std::vector<PageRead>& read) {
      for (const PageRead& page : read) intact.push_back(page.intact);
    });
    rig->run_until([&] { return !intact.empty(); });
    return intact;
  };
  EXPECT_EQ(intact_of({2, 4}), (std::vector{true, true}));
  EXPECT_EQ(intact_of({2, 3, 4}), (std::vector{true, false, true}));
}

TEST_F(VolumeTest, TwoDamagedRootsOrALaterFormatAreRefused) {
  const auto file = rig->file;
  std::vector<std::byte> root(kPageBytes);
  encode_root({.size_bytes = 1}, root);
  root[8] = std::byte{4};
  const uint64_t sum = checksum(Bytes(root).first(kPageBytes - sizeof sum));
  std::memcpy(&root[kPageBytes - sizeof sum], &sum, sizeof sum);
  for (size_t i = 0; i < kPageBytes; ++i) file->byte_at(kMainRootSlot * kPageBytes + i) = root[i];
  EXPECT_FALSE(rig.emplace(file).open());
  EXPECT_THAT(rig->open_error, HasSubstr("format version 4"));

  for (const Slot slot : {kMainRootSlot, kSpareRootSlot}) {
    file->byte_at(slot * kPageBytes + 20) ^= std::byte{1};
  }
  EXPECT_FALSE(rig.emplace(file).open());
  EXPECT_THAT(rig->open_error, HasSubstr("damaged"));
}

TEST_F(VolumeTest, ARootThatCannotBeMendedAtTheStartIsMendedByALaterWrite) {
  save(0, 1);
  const auto file = rig->file;
  file->byte_at(kMainRootSlot * kPageBytes + 20) ^= std::byte{1};
  rig.emplace(file).disk.inject({.full = true});
  ASSERT_TRUE(rig->open());
  EXPECT_EQ(rig->volume->log().read_only(), "");
  EXPECT_EQ(rig->read(0), 1);
  EXPECT_EQ(rig->write(0, 2), std::errc::no_space_on_device);
  EXPECT_EQ(rig->erase(0, 1), std::errc::no_space_on_device);
  rig->disk.inject({});
  ASSERT_FALSE(rig->write(1, 3));
  file->byte_at(kSpareRootSlot * kPageBytes + 20) ^= std::byte{1};
  lose_power();
  EXPECT_EQ(rig->read(0), 1);
  save(1, 3);
}

TEST_F(VolumeTest, AReadErrorThatPassesIsNotTakenForDamage) {
  save(0, 1);
  const auto file = rig->file;
  for (const uint64_t errors : {1, 2}) {
    rig.emplace(file).start_opening();
    rig->disk.inject({.fail_reads = true});
    ASSERT_TRUE(rig->run_until([&] { return rig->disk.counters().reads == 1 + errors; }));
    rig->disk.inject({});
    rig->run_for(1s);
    EXPECT_EQ(rig->open_error, errors == 1 ? "" : "the disk cannot be read");
    ASSERT_TRUE(rig->volume || (rig.emplace(file), rig->open()));
    EXPECT_EQ(rig->read(0), 1);
    save(1, errors);
  }
}

TEST_F(VolumeTest, AFailedSyncIsNeverReportedAsSaved) {
  save(0, 1);
  rig->disk.inject({.fail_syncs = true});
  ASSERT_FALSE(rig->write(0, 2));
  EXPECT_EQ(rig->flush(), std::errc::io_error);
  rig->disk.inject({});
  rig->run_for(5s);
  EXPECT_EQ(rig->flush(), std::errc::io_error);
  EXPECT_EQ(rig->write(1, 3), std::errc::io_error);
  EXPECT_EQ(rig->read(0), 2);
  lose_power();
  EXPECT_THAT(rig->read(0), AnyOf(1, 2));
  save(1, 3);
}

TEST_F(VolumeTest, AFullDiskRefusesWritesLosesNoneAndRecovers) {
  rig->disk.inject({.full = true});
  PageIndex accepted = 0;
  while (!rig->write(accepted, accepted + 1)) ASSERT_LT(++accepted, 1024 / 8);
  EXPECT_EQ(rig->write(accepted, 1), std::errc::no_space_on_device);
  EXPECT_EQ(rig->flush(), std::errc::no_space_on_device);
  EXPECT_EQ(rig->owner.pages_offered, 0);
  rig->disk.inject({});
  save(accepted, accepted + 1);
  lose_power();
  for (PageIndex page = 0; page <= accepted; ++page) EXPECT_EQ(rig->read(page), page + 1);
}

TEST_F(VolumeTest, WritesThatFailAtAnyStepOfACommitAreTriedAgain) {
  for (uint64_t content = 1; content < 80; ++content) {
    ASSERT_FALSE(rig->write(0, content));
    Timer fail(rig->timers, [this] { rig->disk.inject({.fail_writes = true}); });
    fail.start_in(static_cast<int64_t>(content / 2) * 1ms);
    const bool saved = !rig->flush();
    fail.cancel();
    rig->disk.inject({});
    ASSERT_TRUE(saved || !rig->flush());
    lose_power();
    ASSERT_EQ(rig->read(0), content);
  }
}

TEST_F(VolumeTest, WhatNobodyFlushesIsSavedSoonAndThenNothingRuns) {
  ASSERT_FALSE(rig->write(0, 1));
  rig->run_for(1500ms);
  EXPECT_EQ(rig->timers.next_deadline(), kNever);
  lose_power();
  EXPECT_EQ(rig->read(0), 1);
}

TEST_F(VolumeTest, RandomRewritesStayWithinMemoryAndSpace) {
  restart_on(rig->file, 8192);
  std::vector<uint64_t> contents(16000, kZeros);
  for (uint64_t content = 1; content < 100'000; ++content) {
    const auto page = static_cast<PageIndex>(
        content < contents.size() ? content : rig->random() % contents.size());
    ASSERT_FALSE(rig->write(page, contents[page] = content));
    ASSERT_LE(rig->memory.own(), rig->memory.limit());
    ASSERT_LE(rig->file->allocated_bytes(),
              2 * contents.size() * kPageBytes + Cleaner::kAllowanceBytes);
  }
  for (PageIndex page = 0; page < contents.size(); page += 16) {
    ASSERT_FALSE(rig->erase(page + 1, page + 16));
  }
  expect_space_for(contents.size() / 16);
  lose_power();
  for (PageIndex page = 0; page < contents.size(); ++page) {
    ASSERT_EQ(rig->read(page), page % 16 == 0 ? contents[page] : kZeros);
  }
}

TEST_F(VolumeTest, APageThatComesFromDiskTakesOneFrame) {
  constexpr PageIndex kPages = 64;
  for (PageIndex page = 0; page < kPages; ++page) ASSERT_FALSE(rig->write(page, page + 1));
  ASSERT_FALSE(rig->flush());
  lose_power();
  const uint32_t first = rig->memory.take_frame().number();
  uint32_t last = 0;
  for (PageIndex page = 0; page < kPages; ++page) {
    rig->volume->read(
        page, [&](std::error_code, const Frame& frame) { last = std::max(last, frame.number()); });
  }
  rig->run_for(1s);
  EXPECT_GE(last, kPages - 1);
  EXPECT_LT(last, first + kPages + kPages / 2);
}

TEST_F(VolumeTest, ClientsThatFlushAfterEachWriteShareEveryCommit) {
  std::list<Timer> clients;
  size_t saved = 0;
  for (PageIndex page = 0; page < 8; ++page) {
    clients
        .emplace_back(rig->timers,
                      [&, page] {
                        rig->volume->write(page, rig->memory.take_frame(), 0, kPageBytes,
                                           [](std::error_code) {});
                        rig->volume->flush([&, page](std::error_code error) {
                          saved += !error;
                          std::next(clients.begin(), page)->start_in(page * 100us);
                        });
                      })
        .start_in(page * 100us);
  }
  rig->run_for(5s);
  EXPECT_GT(saved, 7 * rig->disk.counters().syncs / 3);
  rig->volume.reset();
}

TEST_F(VolumeTest, ErasingWaitsForNoCommit) {
  for (PageIndex page = 0; page < 10 * kFanout; ++page) ASSERT_FALSE(rig->write(page, 1));
  ASSERT_FALSE(rig->flush());
  const Time start = rig->timers.now();
  for (PageIndex page = 0; page < 10 * kFanout; page += kFanout) {
    ASSERT_FALSE(rig->erase(page, page + kFanout));
  }
  EXPECT_EQ(rig->timers.now(), start);
  expect_space_for(0);
}

TEST_F(VolumeTest, PartialWritesThatWaitForOnePageAllLand) {
  save(0, 1);
  lose_power();
  size_t pending = 0;
  for (size_t at = 0; at < kPageBytes; at += 512) {
    const Frame frame = rig->memory.take_frame();
    fill(frame.bytes(), 99);
    ++pending;
    rig->volume->write(0, frame, at, at + 512, [&](std::error_code error) { pending -= !error; });
  }
  ASSERT_TRUE(rig->run_until([&] { return pending == 0; }));
  rig->volume->read(
      0, [&](std::error_code, const Frame& page) { pending += holds(page.bytes(), 99); });
  EXPECT_EQ(pending, 1);
}

TEST_F(VolumeTest, AWriteOvertakesAReadFromDisk) {
  save(0, 1);
  lose_power();
  bool answered = false;
  rig->volume->read(0, [&](std::error_code error, const Frame&) { answered = !error; });
  ASSERT_FALSE(rig->write(0, 2));
  rig->run_for(1s);
  EXPECT_TRUE(answered);
  EXPECT_EQ(rig->read(0), 2);
}

TEST_F(VolumeTest, TablesAreBoundedAndErasingFreesThem) {
  const auto leaves = static_cast<PageIndex>(Resources::kMaxDataPerMemory * 1024 / kFanout);
  for (PageIndex leaf = 0; leaf < leaves; ++leaf) ASSERT_FALSE(rig->write(leaf * kFanout, 1));
  EXPECT_EQ(rig->write(leaves * kFanout, 1), std::errc::no_space_on_device);
  ASSERT_FALSE(rig->erase(0, kFanout));
  ASSERT_FALSE(rig->flush());
  EXPECT_FALSE(rig->write(leaves * kFanout, 1));
}

TEST_F(VolumeTest, ALargeFileIsUsableWhileTheOwnerIsStillBeingToldOfIt) {
  constexpr PageIndex kPages = 20'000;
  for (PageIndex page = 0; page < kPages; ++page) ASSERT_FALSE(rig->write(page, page + 1));
  ASSERT_FALSE(rig->flush());
  lose_power();
  bool right = false;
  rig->volume->read(0, [&](std::error_code error, const Frame&) { right = !error; });
  ASSERT_FALSE(rig->write(1, 99));
  for (PageIndex page = 2; page < kPages; page += 97) ASSERT_EQ(rig->read(page), page + 1);
  EXPECT_TRUE(right);
  EXPECT_EQ(rig->read(1), 99);
}

TEST_F(VolumeTest, AWriteIsNotLeftWaitingWhenTheDiskBecomesTightAtAnyMoment) {
  for (size_t roomy_look = 0; roomy_look < 4; ++roomy_look) {
    restart_on(VolumeRig::create(1024));
    for (PageIndex page = 0; page < 512; ++page) ASSERT_FALSE(rig->write(page, 1));
    ASSERT_FALSE(rig->erase(1, 512));
    ASSERT_FALSE(rig->flush());
    rig->run_for(10s);
    rig->resources.free_disk_bytes = [roomy_look, looks = size_t{0}]() mutable {
      return looks++ == roomy_look ? UINT64_MAX : Resources::kReserveBytes - 1;
    };
    EXPECT_FALSE(rig->write(0, 2));
  }
}

TEST_F(VolumeTest, AWriteIsNotRefusedWhileSpaceIsOnItsWayBack) {
  restart_on(VolumeRig::create(1024));
  for (PageIndex page = 0; page < 512; ++page) ASSERT_FALSE(rig->write(page, 1));
  ASSERT_FALSE(rig->erase(1, 512));
  ASSERT_FALSE(rig->flush());
  rig->run_for(10s);
  size_t looks = 0;
  rig->resources.free_disk_bytes = [&] {
    ++looks;
    return looks >= 2 && looks <= 4 ? Resources::kReserveBytes - 1 : UINT64_MAX;
  };
  EXPECT_FALSE(rig->write(600, 2));
  EXPECT_GT(looks, 4);
  rig->resources.free_disk_bytes = [] { return UINT64_MAX; };
}

TEST_F(VolumeTest, TheTablesOfALargeVolumeTakeTheirMemoryOverSeveralTurns) {
  constexpr PageIndex kLeaves = 1000;
  restart_on(VolumeRig::create(uint64_t{kLeaves} * kFanout), 16384);
  for (PageIndex leaf = 0; leaf < kLeaves; ++leaf) ASSERT_FALSE(rig->write(leaf * kFanout, 1));
  ASSERT_FALSE(rig->flush());
  const size_t all = rig->resources.table_pages;
  restart_on(rig->file, 16384);
  EXPECT_LT(rig->resources.table_pages, all);
  rig->run_for(1ms);
  EXPECT_EQ(rig->resources.table_pages, all);
}

TEST_F(VolumeTest, AVolumeOpensWithinTheMemoryOfAFullNode) {
  constexpr PageIndex kLeaves = 64;
  for (PageIndex leaf = 0; leaf < kLeaves; ++leaf) save(leaf * kFanout, 1);
  const auto file = rig->file;
  restart_on(VolumeRig::create(2000));
  for (PageIndex page = 0; page < 2000; ++page) ASSERT_FALSE(rig->write(page, 1));
  const size_t before = rig->resources.table_pages;

  std::optional<TableCharge> charge(std::in_place, rig->resources, rig->resident);
  std::optional<Volume> second;
  const auto loaded = [&](auto contents, const auto&) {
    EXPECT_EQ(rig->resources.table_pages, before + kLeaves + 1);
    charge.reset();
    second.emplace(rig->resources, rig->resident, "second", std::move(contents));
    EXPECT_LE(rig->memory.own(), rig->memory.limit());
  };
  load_contents(rig->memory, rig->disk, file, file->size(), loaded,
                std::bind_front(&TableCharge::add_page, &*charge));
  EXPECT_TRUE(
      rig->run_until([&] { return rig->resources.table_pages == before + size_t{4} * kLeaves; }));
}

TEST_F(VolumeTest, AClosedVolumeFreesItsMapInSlices) {
  restart_on(rig->file, 8192);
  for (PageIndex leaf = 0; leaf < 300; ++leaf) ASSERT_FALSE(rig->write(leaf * kFanout, 1));
  const std::shared_ptr<Contents> contents = rig->volume->log().contents();
  rig->volume->close();
  ASSERT_EQ(contents->map.leaves(), 300);
  for (bool has_more = true; has_more; rig->run_for(10ms)) {
    const size_t before = contents->map.leaves();
    has_more = rig->volume->dismantle_some();
    EXPECT_LT(before - contents->map.leaves(), 100);
  }
  EXPECT_EQ(contents->map.leaves(), 0);
  EXPECT_EQ(contents->segments.end(), 0);
  rig->volume.reset();
  rig->run_for(1s);
  EXPECT_EQ(rig->memory.own(), 0);
}

TEST_F(VolumeTest, LeavesNoMemoryChargedWhenDestroyedAtWork) {
  for (PageIndex page = 0; page < 3000; ++page) ASSERT_FALSE(rig->write(page * 7, 1));
  rig->volume->read_ahead(0, 1000);
  rig->volume.reset();
  rig->run_for(1s);
  EXPECT_EQ(rig->memory.own(), 0);
  EXPECT_EQ(rig->resident.size(), 0);
  EXPECT_EQ(rig->resources.unwritten_pages + rig->resources.leaves, 0);
}

}  // namespace
}  // namespace pagelend::volume

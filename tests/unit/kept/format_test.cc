#include "core/kept/format.h"

#include <gtest/gtest.h>

namespace pagelend::kept {
namespace {

template <typename Record>
void expect(int kind, size_t bytes) {
  EXPECT_EQ(static_cast<int>(Record::kKind), kind);
  EXPECT_EQ(sizeof(Record), bytes) << "kind " << kind;
}

// A release that changes one of these misreads the records of the release before it.
TEST(KeptFormat, ChangesOnlyWithItsNumber) {
  ASSERT_EQ(kFormat, 2U);
  EXPECT_EQ(sizeof(Header), 24U);
  expect<Doubt>(1, 8);
  expect<Listener>(2, 4);
  expect<Key>(3, 36);
  expect<Eras>(4, 16);
  expect<Job>(5, 56);
  expect<ParkedFiles>(6, 16);
  expect<InheritedLatch>(7, 4);
  expect<Process>(8, 48);
  expect<Messages>(9, 2056);
  expect<Space>(10, 1);
  expect<Area>(11, 48);
  expect<Chunk>(12, 24);
  expect<Event>(13, 48);
  expect<ForkDoubt>(14, 24);
  expect<Grant>(16, 8);
  expect<Array>(17, 16);
  expect<SharedBlock>(54, 32);
  expect<Agent>(18, 24);
  expect<File>(19, 120);
  expect<Image>(22, 112);
  expect<LeftMapping>(23, 24);
  expect<Scratch>(24, 4);
  expect<StagedPages>(25, 516);
  expect<Numbers<Kind::checksums>>(26, 4100);
  expect<Patches>(27, 8);
  expect<Numbers<Kind::patch_bases>>(28, 4100);
  expect<Shelf>(29, 8);
  expect<Set>(31, 16);
  expect<Lender>(32, 32);
  expect<LentBlock>(33, 4112);
  expect<Cgroup>(35, 24);
  expect<History>(36, 12648);
  expect<Note>(37, 8);
  expect<ExpectedForks>(38, 8);
  expect<Overtaken>(39, 16);
  expect<OptionRules>(42, 8);
  expect<ProgramUse>(43, 12);
}

}  // namespace
}  // namespace pagelend::kept

#include "core/owner/lent_copies.h"
#include "unit/kept/kept_memory.h"
#include "unit/owner/small_cluster.h"
#include "wire/private_cipher.h"

namespace pagelend::test {
namespace {

/// Runs `work` as a daemon would, and leaves its records as they are when it calls `die`.
struct Generation {
  template <class Work>
  explicit Generation(Work work) {
    const KeptMemory own;
    const kept::Heap heap(own.records.get(), own.frames.get());
    work([&] {
      const holder::MappedMemory mapped(own.records.get());
      records.assign(mapped.bytes().begin(), mapped.bytes().begin() + kCopiedBytes);
    });
    estate.emplace(records, Bytes(), std::map<int, int>());
  }

  static constexpr ptrdiff_t kCopiedBytes = 16 * kept::SlabHeader::kSlabBytes;
  std::vector<std::byte> records;
  std::optional<kept::Estate> estate;
};

struct KeptCopiesTest : SmallCluster {
  Peer lender = placement.lenders[0];
};

TEST_F(KeptCopiesTest, TheNextDaemonKnowsOnlyTheNewestVersionsAndGivesNoneAgain) {
  kept::Eras eras{};
  std::set<uint64_t> given;
  uint64_t newest = 0;
  const Generation first([&](auto die) {
    LentCopies copies(owner.borrowing(), {1, 1}, eras, {.owner = 0});
    for (const PageIndex index : {8, 9, 7, 7}) {
      given.insert(newest = copies.next_version(index, lender));
      copies.record(index, lender, newest);
    }
    copies.release(8);
    given.insert(copies.next_version(9, lender));
    die();
  });
  ++eras.generation;
  LentCopies copies(owner.borrowing(), {1, 1}, eras, {.earlier = first.estate->root()});
  EXPECT_EQ(copies.size(), 1);
  EXPECT_EQ(copies.usable(7).value().version, newest);
  EXPECT_EQ(copies.usable(7).value().lender, lender);
  for (const PageIndex index : {7, 8, 9})
    EXPECT_FALSE(given.contains(copies.next_version(index, lender)));
}

TEST(PrivateCipherTest, DecryptsWithAnInheritedKeyAndEncryptsUnderItsOwn) {
  const std::vector page(kPageBytes, std::byte{5});
  std::vector<std::byte> before(kPageBytes + kTagBytes);
  const PageName name{{1, 1}, 7, 1};
  const Generation first([&](auto die) {
    const kept::Record<kept::Eras> eras(0, {});
    PrivateCipher cipher(nullptr);
    cipher.encrypt(name, page, before);
    die();
  });
  PrivateCipher cipher(&*first.estate);
  std::vector<std::byte> plain(kPageBytes);
  EXPECT_TRUE(cipher.decrypt(name, before, plain) && plain == page);

  const PageName own{name.set, name.index, uint64_t{cipher.generation()} << kGenerationShift | 1U};
  std::vector<std::byte> after(before.size());
  cipher.encrypt(own, page, after);
  EXPECT_TRUE(cipher.decrypt(own, after, plain));
  EXPECT_FALSE(cipher.decrypt(own, before, plain));
  cipher.encrypt(name, page, after);
  EXPECT_NE(after, before);
  EXPECT_FALSE(PrivateCipher(nullptr).decrypt(name, before, plain));
}

}  // namespace
}  // namespace pagelend::test

#pragma once

#include "core/kept/estate.h"
#include "core/kept/record.h"

namespace pagelend {

/// A version starts with the generation of the daemon that encrypted it, which names its key.
inline constexpr unsigned kGenerationShift = 64 - kept::LentBlock::kGenerationBits;
inline constexpr uint32_t kGenerations = 1U << kept::LentBlock::kGenerationBits;

/// Records where a set's copies are, so that the next daemon can fetch them. A copy whose numbers
/// are too large for a record is left out, and is then read from the disk.
class KeptCopies {
 public:
  struct Copy {
    PageIndex index;
    uint32_t lender;
    uint32_t generation;
    uint32_t pushes;
  };

  /// It does nothing if `owner` is kept::kNobody.
  KeptCopies(kept::Id owner, const SetId& set);

  /// No copy is recorded under this number at present.
  void name_lender(uint32_t number, const Peer& lender);
  /// `era` is that of the page's block, which changes only while the block has no copies.
  void add(const Copy& copy, uint64_t era);
  void erase(PageIndex index);
  void clear() { blocks_.clear(); }
  void keep_rank(uint64_t rank) {
    if (set_) turn_ = {set_.id(), {.rank = rank}};
  }

  /// The lenders of an earlier daemon's set, by their numbers.
  static std::map<uint32_t, Peer> lenders_of(const kept::Found<kept::Set>& set);
  /// Visits the copies of an earlier daemon's set.
  using Visit = std::function<void(const Copy&, uint64_t era, const Peer& lender)>;
  static void for_each(const kept::Found<kept::Set>& set, const Visit& visit);

 private:
  kept::Record<kept::Set> set_;
  kept::Record<kept::Turn> turn_;
  tsl::robin_map<uint32_t, kept::Record<kept::Lender>, Hash> lenders_;
  tsl::robin_map<PageIndex, kept::Record<kept::LentBlock>, Hash> blocks_;
};

}  // namespace pagelend

#pragma once

#include "core/base/sparse_array.h"
#include "core/owner/fetches.h"

namespace pagelend {

/// A private set's part of the directory: which lender has which version of each page. Only the
/// version that it names is ever accepted. It also keeps the set's leases.
class LentCopies {
 public:
  LentCopies(Borrowing& borrowing, const SetId& set) : borrowing_(borrowing), set_(set) {}
  LentCopies(const LentCopies&) = delete;
  LentCopies& operator=(const LentCopies&) = delete;
  /// Ends the leases.
  ~LentCopies();

  /// The copy, unless there is none or its lender is lost.
  std::optional<Fetches::Copy> usable(PageIndex index) const;
  bool is_at(PageIndex index, const Peer& lender) const;
  std::optional<Peer> lender_of_run(PageIndex index) const;
  size_t size() const { return size_; }
  /// How many copies are recorded at the lender.
  size_t count_at(const Peer& lender) const;

  void record(PageIndex index, const Peer& lender, uint64_t version);
  /// Forgets the copy, which its lender no longer has.
  void erase(PageIndex index);
  /// Forgets the copy and tells its lender.
  void release(PageIndex index);
  /// The lender has none of the copies that are recorded at it.
  void write_off(const Peer& lender);

  /// `in_flight` more pages than are recorded may be at any lender.
  void renew_leases(size_t in_flight);

 private:
  using HolderId = uint16_t;
  struct Entry {
    uint64_t version : 48 = 0;
    /// Zero if there is no copy.
    uint64_t holder : 16 = 0;
  };
  struct Holder {
    Peer lender;
    uint32_t pages = 0;
    bool written_off = false;
  };

  HolderId holder_of(PageIndex index) const {
    const Entry* entry = entries_.find(index);
    return entry != nullptr ? static_cast<HolderId>(entry->holder) : 0;
  }
  bool lost(const Holder& holder) const;

  Borrowing& borrowing_;
  SetId set_;
  SparseArray<Entry> entries_;
  std::vector<Holder> holders_{1};
  std::vector<HolderId> free_holders_;
  /// Holders that are not written off. One that has no pages left is dropped at the next renewal.
  std::map<Peer, HolderId> ids_;
  size_t size_ = 0;
};

}  // namespace pagelend

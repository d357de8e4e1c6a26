#pragma once

// What owners and lenders say to each other. No answer depends on any of it arriving.

#include <algorithm>
#include <vector>

#include "core/base/ages.h"
#include "core/base/lines.h"
#include "core/base/router.h"
#include "core/base/types.h"

namespace pagelend {

/// Pairs a reply with its request.
using Ticket = uint32_t;

struct FetchPages {
  static constexpr uint8_t kType = 1;
  static constexpr bool kIsReply = false;
  static constexpr bool kIsFetch = true;
  static constexpr size_t kMaxPages = 64;
  struct Page {
    Ticket ticket = 0;
    PageIndex index = 0;
    static auto fields(auto& self) { return std::tie(self.ticket, self.index); }
  };

  SetId set;
  std::vector<Page> pages;
  /// Zero, unless a shard asks in the name of this node, from a port and a boot id of its own.
  Peer owner;
  static auto fields(auto& self) { return std::tie(self.set, self.pages, self.owner); }
};

/// One of several answers to a FetchPages. The payload has the encrypted pages of `found`.
struct FetchedPages {
  static constexpr uint8_t kType = 2;
  static constexpr bool kIsReply = true;

  uint32_t room = 0;
  /// How many pages of the set the lender has.
  uint32_t pages = 0;
  std::vector<Ticket> found;
  std::vector<Ticket> missing;
  static auto fields(auto& self) {
    return std::tie(self.room, self.pages, self.found, self.missing);
  }
};

struct FetchLines {
  static constexpr uint8_t kType = 14;
  static constexpr bool kIsReply = false;
  static constexpr bool kIsFetch = true;
  /// Their answer is no longer than one of whole pages.
  static constexpr size_t kMaxLines = kMaxPagesInMessage * kPageBytes / kEncryptedLineBytes;

  Ticket ticket = 0;
  SetId set;
  std::vector<LineName> lines;
  /// As in FetchPages.
  Peer owner;
  static auto fields(auto& self) { return std::tie(self.ticket, self.set, self.lines, self.owner); }
};

/// The payload has the encrypted lines that are not missing, in the order of the request.
struct FetchedLines {
  static constexpr uint8_t kType = 15;
  static constexpr bool kIsReply = true;

  Ticket ticket = 0;
  /// Positions in the request, in order.
  std::vector<uint8_t> missing;
  static auto fields(auto& self) { return std::tie(self.ticket, self.missing); }
};

/// The payload has the pages as PageCipher::encrypt_for_lender makes them.
struct PushPages {
  static constexpr uint8_t kType = 3;
  static constexpr bool kIsReply = false;
  struct Page {
    PageIndex index = 0;
    Age age = 0;
    static auto fields(auto& self) { return std::tie(self.index, self.age); }
  };

  Ticket ticket = 0;
  SetId set;
  /// A shared set has no owner and no lease.
  bool shared = false;
  std::vector<Page> pages;
  /// One, if the sender is a lender that passes private pages on.
  std::vector<Peer> owner;
  static auto fields(auto& self) {
    return std::tie(self.ticket, self.set, self.shared, self.pages, self.owner);
  }
};

struct PushedPages {
  static constexpr uint8_t kType = 4;
  static constexpr bool kIsReply = true;

  Ticket ticket = 0;
  uint32_t room = 0;
  /// Bit i is set if the push's page i is now hosted.
  uint8_t accepted = 0;
  static auto fields(auto& self) { return std::tie(self.ticket, self.room, self.accepted); }
};

/// Asks for room for pages that wait to be pushed, beyond the sender's share.
struct AskRoom {
  static constexpr uint8_t kType = 12;
  static constexpr bool kIsReply = false;
  static constexpr size_t kMaxPages = 64;

  Ticket ticket = 0;
  uint8_t pages = 0;
  static auto fields(auto& self) { return std::tie(self.ticket, self.pages); }
};

struct RoomGranted {
  static constexpr uint8_t kType = 13;
  static constexpr bool kIsReply = true;

  Ticket ticket = 0;
  uint32_t room = 0;
  /// Of that room, this much is promised to nobody else for a few milliseconds.
  uint8_t pages = 0;
  static auto fields(auto& self) { return std::tie(self.ticket, self.room, self.pages); }
};

/// Some pages of one set.
template <uint8_t Type>
struct PageList {
  static constexpr uint8_t kType = Type;
  static constexpr bool kIsReply = false;
  static constexpr size_t kMaxPages = 256;

  SetId set;
  std::vector<PageIndex> pages;
  static auto fields(auto& self) { return std::tie(self.set, self.pages); }
};

/// The owner has no more use for these copies.
using ReleasePages = PageList<5>;
/// The lender has given these up.
using DroppedPages = PageList<6>;

/// To an owner, while the daemon of a lender is replaced: these pages of the earlier one are now
/// with the sender. Unless it is the last such message, more will be, so none should be rebuilt.
struct KeptPages {
  static constexpr uint8_t kType = 24;
  static constexpr bool kIsReply = false;
  static constexpr size_t kMaxPages = 256;

  SetId set;
  std::vector<PageIndex> pages;
  bool is_last = false;
  static auto fields(auto& self) { return std::tie(self.set, self.pages, self.is_last); }
};

/// Extends a private set's lease. With `pages` zero, ends it.
struct RenewLease {
  /// As `pages`, from a daemon that is about to take the set over and cannot renew meanwhile.
  static constexpr uint32_t kTakingOver = UINT32_MAX;

  static constexpr uint8_t kType = 7;
  static constexpr bool kIsReply = false;

  SetId set;
  /// The most pages that the owner expects the lender to have.
  uint32_t pages = 0;
  /// The set is hardly used, so its pages count as the oldest until it wakes.
  bool asleep = false;
  static auto fields(auto& self) { return std::tie(self.set, self.pages, self.asleep); }
};

/// Asks whether the set is still wanted. A lender is answered by a RenewLease.
struct LeaseLapsed {
  static constexpr uint8_t kType = 21;
  static constexpr bool kIsReply = false;

  SetId set;
  /// Unless this is zero, that mirror asks about copies which `lender` no longer answers for. It
  /// gets an EndMirror if they are of no use.
  uint64_t mirror = 0;
  Peer lender;
  static auto fields(auto& self) { return std::tie(self.set, self.mirror, self.lender); }
};

/// Some of a run's pages: bit i of `pages` stands for page `run * kRunPages + i`.
struct RunMask {
  uint32_t run = 0;
  uint32_t pages = 0;

  /// It is its own iterator over those pages.
  RunMask begin() const { return *this; }
  RunMask end() const { return {run, 0}; }
  PageIndex operator*() const {
    return run * kRunPages + static_cast<PageIndex>(std::countr_zero(pages));
  }
  void operator++() { pages &= pages - 1; }
  bool operator==(const RunMask&) const = default;
  static auto fields(auto& self) { return std::tie(self.run, self.pages); }
};

constexpr uint32_t bit_of(PageIndex index) { return 1U << index % kRunPages; }
constexpr size_t count_of(uint32_t mask) { return static_cast<size_t>(std::popcount(mask)); }

struct LeaseRenewed {
  static constexpr uint8_t kType = 8;
  static constexpr bool kIsReply = true;
  static constexpr size_t kMaxRuns = 1024;

  SetId set;
  /// How many pages of the set the lender has.
  uint32_t pages = 0;
  /// Some of them, if it has more than expected, so that the owner can release the strays.
  std::vector<RunMask> inventory;
  /// It has the lease, and would answer ExpectedPages.
  bool compares = false;
  static auto fields(auto& self) {
    return std::tie(self.set, self.pages, self.inventory, self.compares);
  }
};

/// From an owner: some of what it has recorded at the lender. For each page that is not there, the
/// lender says once more that it has dropped it, or where it went.
struct ExpectedPages {
  static constexpr uint8_t kType = 31;
  static constexpr bool kIsReply = false;
  static constexpr size_t kMaxRuns = 32;

  SetId set;
  std::vector<RunMask> runs;
  static auto fields(auto& self) { return std::tie(self.set, self.runs); }
};

/// From an owner to a lender that is far away. It holds for a tenth of a second.
struct PassOn {
  static constexpr uint8_t kType = 23;
  static constexpr bool kIsReply = false;
  static constexpr size_t kMaxLenders = 8;

  SetId set;
  std::vector<Peer> to;
  static auto fields(auto& self) { return std::tie(self.set, self.to); }
};

/// To their owner, from either lender: these pages have changed hands.
struct MovedPages {
  static constexpr uint8_t kType = 11;
  static constexpr bool kIsReply = false;

  SetId set;
  RunMask pages;
  Peer from;
  Peer to;
  static auto fields(auto& self) { return std::tie(self.set, self.pages, self.from, self.to); }
};

/// Asks a lender that has fallen quiet for a sign of life.
struct Probe {
  static constexpr uint8_t kType = 9;
  static constexpr bool kIsReply = false;
  static auto fields(auto& /*self*/) { return std::tie(); }
};

struct Probed {
  static constexpr uint8_t kType = 10;
  static constexpr bool kIsReply = true;

  uint32_t room = 0;
  static auto fields(auto& self) { return std::tie(self.room); }
};

}  // namespace pagelend

#pragma once

#include <deque>
#include <map>

#include "core/lender/hosted_pages.h"
#include "core/lender/page_lists.h"
#include "core/replicas/messages.h"

namespace pagelend {

/// Replicas that share their memory. A stripe is the exclusive or of a few encrypted pages, each
/// from another rack. To rebuild one, the lenders of the others are asked to take theirs out again,
/// and what is left is an ordinary replica. A stripe that can no longer be solved is dissolved, and
/// its lenders are told.
class Stripes {
 public:
  using Key = HostedPages::Key;

  /// Stripes lie among the replicas in `pages`, as this set.
  static constexpr SetId kSet{};

  Stripes(Context& context, HostedPages& pages);

  /// A rebuild has ended, well or not.
  std::function<void()> settled;
  /// As Replicas::Host::is_lost.
  std::function<bool(const Peer&)> is_lost = [](const Peer&) { return false; };

  /// There may be `room` more stripes. The lender is told if the page has no place.
  void add(const Peer& lender, uint64_t rack, const Key& key, Bytes page, size_t room);
  /// Dissolves its stripe unless `page` is what was added.
  void take_out(const Key& key, Bytes page = {});
  void dissolve(PageIndex stripe);
  void set_lender(const SetId& set, const Peer& lender) {
    if (const auto found = sets_.find(set); found != sets_.end()) found->second.lender = lender;
  }
  /// As HostedPages::erase_some.
  bool erase_some(const SetId& set, size_t pages);

  /// Does nothing unless the page is in a stripe whose other lenders seem to answer. Pages that
  /// a fault waits for go ahead of the others.
  void rebuild(const Key& key, bool is_urgent = true);
  bool is_rebuilding(const Key& key) const;

  /// Of the pages in stripes.
  size_t size(const SetId& set) const;
  /// As in HostedPages.
  uint32_t mask(const SetId& set, uint32_t run) const;
  std::vector<RunMask> runs(const SetId& set, size_t limit, uint32_t first) const;
  /// What their tables take.
  size_t table_pages() const { return members_ / (kPageBytes / 64); }

 private:
  struct Set {
    Peer lender;
    uint32_t rack_bit = 0;
    /// By page, and the same pages by run, as in RunMask.
    RunTable<PageIndex> stripe_of;
    RunTable<uint32_t> runs;
    size_t pages = 0;
  };
  using Sets = std::map<SetId, Set>;
  struct Member {
    Sets::iterator set;
    PageIndex index;
    uint32_t sum;
  };
  struct Stripe {
    std::vector<Member> members;
    uint32_t racks = 0;
    /// Its place in `by_racks_`, where it is unless it is empty or being rebuilt.
    uint32_t place : 31 = 0;
    bool rebuilding : 1 = false;
  };

  struct Rebuild {
    Key key;
    Time asked;
    int tries = 0;
  };

  std::optional<PageIndex> stripe_of(const Key& key) const;
  std::optional<PageIndex> choose(uint32_t rack_bit, size_t room);
  void fold(PageIndex stripe, Bytes page);
  void list(PageIndex stripe);
  void unlist(PageIndex stripe);
  void remove(PageIndex stripe, size_t member);
  void finish(PageIndex stripe);
  bool can_be_solved(const Key& key) const;
  void withdraw_others(const Key& key);
  void ask_for_more();

  Context& context_;
  HostedPages& pages_;
  Sets sets_;
  size_t members_ = 0;
  std::map<uint64_t, uint32_t> rack_bits_;
  std::deque<Stripe> stripes_;
  std::vector<PageIndex> unused_;
  /// The narrowest come first.
  std::map<std::pair<size_t, uint32_t>, std::vector<PageIndex>> by_racks_;
  /// Pages to rebuild, of which the last is the next, and those whose turn has come.
  std::deque<Key> wanted_;
  std::vector<Rebuild> under_way_;
  std::vector<std::byte> scratch_;
  PageLists<WithdrawReplicas> withdrawals_;
  PageLists<LostReplicas> losses_;
  Timer ask_;
};

}  // namespace pagelend

#pragma once

#include "core/base/context.h"
#include "core/lender/hosted_pages.h"
#include "core/lender/leases.h"
#include "core/lender/line_server.h"
#include "core/lender/messages.h"
#include "core/lender/page_lists.h"
#include "core/lender/past_moves.h"
#include "core/lender/reservations.h"
#include "core/lender/serving.h"
#include "core/memory/memory.h"
#include "core/replicas/replicas.h"

namespace pagelend {

/// What a lender takes in the present epoch.
struct Terms {
  /// The most pages that it accepts from now on: its weight, with some slack.
  size_t intake = 0;
  /// When it is full, a hosted page at least this old gives way to a younger one.
  Age displace_from = kAgeBuckets;
  /// Free pages that are held back for own demand that is expected.
  size_t keep_free = 0;
  /// Pages that were sent before their owner knew these terms are still taken, while more than
  /// this many are free.
  size_t latecomers_above = ~size_t{0};
  /// Room that is granted to nobody who asks: see slack_for.
  size_t slack = 0;
  /// False on a node that is drained, or never lends.
  bool lends = true;
};

struct LenderCounters {
  uint64_t accepted = 0;
  uint64_t refused = 0;
  uint64_t served = 0;
  uint64_t line_requests = 0;  ///< Not pages: messages that asked for lines.
  uint64_t missed = 0;         ///< Asked for, but not here.
  uint64_t released = 0;       ///< Dropped at their owner's word.
  uint64_t displaced = 0;      ///< Dropped for another guest.
  uint64_t reclaimed = 0;      ///< Dropped for this node's own demand.
  uint64_t returned = 0;       ///< Passed on to another lender.
  uint64_t abandoned = 0;      ///< Dropped because their owner fell silent.
  uint64_t inherited = 0;      ///< Left by the last daemon.
};

/// Hosts other nodes' encrypted pages. It may refuse or drop any page at any time, and tells the
/// owner as a courtesy.
class Lender final : private Memory::Guest, Replicas::Host {
 public:
  /// Answers for the pages of shared sets, which have no owner.
  class Sharing {
   public:
    virtual ~Sharing() = default;
    virtual void stored(const HostedPages::Key& key) = 0;
    virtual void served(const HostedPages::Key& key) = 0;
    /// It may erase more pages.
    virtual void dropped(const HostedPages::Key& key) = 0;
    /// Asked for a page that is not hosted. Gives it encrypted, lasting until the next call, or
    /// nothing.
    virtual Bytes find_elsewhere(const HostedPages::Key& key) = 0;
  };

  /// Finds other lenders for hosted pages.
  class Exit {
   public:
    virtual ~Exit() = default;
    /// As Lender::send_away.
    virtual void send_away(size_t wanted, size_t needed) = 0;
  };

  Lender(Context& context, Memory& memory, Duration epoch);

  /// Nothing is accepted before the first call.
  void set_terms(Terms terms);
  /// From now on, `wanted` of the oldest pages are to go to other lenders. `needed` of them are
  /// dropped if none has room. That takes time, so own demand never waits for it. Call it again
  /// while any are wanted.
  void send_away(size_t wanted, size_t needed);
  /// For an emergency: drops the pages that are the quickest to go, whatever their age. It also
  /// frees the memory of the first `doomed`, all of which the caller must shed before long.
  void shed(size_t pages, size_t doomed);
  /// How many more pages it takes now.
  size_t room() const;
  /// How many it could host without displacing any.
  size_t free_room() const { return spare(); }
  bool lends() const { return terms_.lends; }
  /// Hosted pages whose owner has fallen silent. They give way to anything.
  size_t lapsed() const { return leases_.lapsed(); }
  /// As Leases::find_member.
  void find_members_by(std::function<const Peer*(const Address&)> find) {
    leases_.find_member = std::move(find);
  }
  /// The other hosted pages, by the time since their last use. Costs no scan.
  AgeHistogram ages() const;
  /// The fetches since the last call, by the age that their page had reached.
  AgeHistogram take_fetches() { return pages_.take_fetches(); }
  LenderCounters counters() const;

  /// Whatever it offers of that memory at present.
  bool is_mostly_free() const { return memory_.room_to_host() > memory_.limit() / 2; }

  /// For the replicator: that node has just fetched, pushed or renewed a lease.
  std::function<void(const Peer&)> used_by;
  /// For the replicator too: a page that is still wanted is about to be dropped.
  std::function<void(const HostedPages::Key&)> orphaning;
  /// And this: asks that node for a sign of life, and says whether it is lost.
  std::function<bool(const Peer&)> probe;

  /// Whether the page that is being erased must go without delay.
  bool is_dropping() const { return is_dropping_; }

  /// For the exit. `owner_of` is null for a shared set.
  void set_exit(Exit* exit) { exit_ = exit; }
  const Peer* owner_of(const SetId& set) const { return leases_.owner_of(set); }
  void passed(const SetId& set, RunMask pages, const Peer& to);
  void drop_oldest();

  /// For threads that answer fetches. Call `hear_of_serving` every few milliseconds while any do.
  Serving& serving() { return serving_; }
  void hear_of_serving();

  /// For the bequest. False if so many do not fit, and `give_up_expected` has then been called.
  bool expect(size_t pages);
  std::function<void()> give_up_expected;
  /// Hosts one of those. False if the page is here already, and may be newer.
  bool take_over(const HostedPages::Key& key, Bytes page, Age age);
  Leases& leases() { return leases_; }

  /// For the directory, which answers for shared sets.
  HostedPages& pages() { return pages_; }
  void set_sharing(Sharing& sharing) { sharing_ = &sharing; }

 private:
  void give_way() override;
  uint32_t room_to_tell() const override;
  size_t forsaken() const override;
  void drop_forsaken() override;
  bool is_lost(const Peer& lender) override { return probe && probe(lender); }
  bool can_inherit() const override;
  void inherit(const HostedPages::Key& key, Bytes page) override;
  std::optional<HostedPages::Encrypted> fetch_from(HostedPages& store, const HostedPages::Key& key);
  void serve(const Peer& from, const FetchPages& fetch);
  void serve(const Peer& from, const FetchLines& fetch);
  void count_use(const HostedPages::Key& key, size_t fetches);
  void host(const Peer& from, const PushPages& push, Bytes payload);
  void adopt(const Peer& owner, const AdoptReplicas& request);
  void grant(const Peer& from, const AskRoom& ask);
  void release(const Peer& from, const ReleasePages& release);
  void compare(const Peer& from, const ExpectedPages& expected);
  HostedPages& store_for(const Peer& user, const SetId& set);
  size_t spare() const;
  bool make_room(Age newcomer);
  /// A shared run that is `outdated` is not left to its mirror.
  void drop(const HostedPages::Key& key, bool outdated = false);
  void tell_dropped(const HostedPages::Key& key);
  /// Tells the owner again of those that were passed on, and gives the others.
  RunMask repeat_moves(const Peer& owner, const SetId& set, RunMask pages);

  Context& context_;
  Memory& memory_;
  /// Null on a node without a directory.
  Sharing* sharing_ = nullptr;
  Exit* exit_ = nullptr;
  bool is_dropping_ = false;
  Terms terms_;
  /// How many hosted pages were old enough to give way when the terms were set, less those that
  /// have.
  size_t displaceable_ = 0;
  HostedPages pages_;
  Replicas replicas_{context_, memory_, *this};
  LineServer lines_;
  Serving serving_{pages_};
  Leases leases_;
  /// Enough for a drain of whole runs. They take under a thousandth of the memory.
  PastMoves past_moves_{context_.timers, memory_.limit() * 5 / 4 / kRunPages + 1024};
  Reservations reservations_;
  PageLists<DroppedPages> notices_;
  LenderCounters counters_;
};

}  // namespace pagelend

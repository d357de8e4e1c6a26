#pragma once

#include <map>
#include <set>

#include "core/base/context.h"
#include "core/lender/hosted_pages.h"
#include "core/replicas/stripes.h"

namespace pagelend {

/// The replicas that this node keeps as other lenders' mirror. They lie in memory that still counts
/// as free, and go, unannounced, as soon as anything else wants it. An orphan is a replica whose
/// lender has dropped the page. Orphans stay for as long as their owner keeps coming for them.
///
/// replica_checks.cc has the part that compares them with their lenders and owners.
class Replicas final : private Memory::Guest {
 public:
  /// After a lender's last word, or the last use of one of its replicas.
  static constexpr Duration kKeptFor = 30s;

  /// This node as a lender.
  class Host {
   public:
    virtual ~Host() = default;
    /// What it tells owners.
    virtual uint32_t room_to_tell() const = 0;
    /// Hosted pages that give way even to replicas. The second drops a few.
    virtual size_t forsaken() const = 0;
    virtual void drop_forsaken() = 0;
    /// Also asks that node for a sign of life.
    virtual bool is_lost(const Peer& lender) = 0;
    /// Whether it has free memory for a shared run that has lost its provider.
    virtual bool can_inherit() const = 0;
    virtual void inherit(const HostedPages::Key& key, Bytes page) = 0;
  };

  Replicas(Context& context, Memory& memory, Host& host);

  /// How much of the free memory new ones leave alone, and how much all do.
  void keep_free(size_t from_new, size_t from_all);
  /// Null unless the set is one of replicas. Those then stay, even if their lender has died.
  HostedPages* serve(const SetId& set);
  /// True if some of the pages must first be rebuilt. What `answer` returns is then called once
  /// they have been, or cannot be, and may come here again.
  template <class Pages, class Index, class Answer>
  bool defers(const SetId& set, const Pages& pages, Index index, const Answer& answer,
              bool is_urgent = true) {
    if (answering_ || stripes_.size(set) == 0) return false;
    Deferred deferred{.set = set, .answer = answer()};
    for (const auto& page : pages) deferred.pages.push_back(std::invoke(index, page));
    return defer(std::move(deferred), is_urgent);
  }
  /// The lender whose replicas these are. Null if there are none.
  const Peer* lender_of(const SetId& set) const;
  /// The shared set whose replicas these are, if any.
  std::optional<SetId> shared_set_of(const SetId& set) const;

 private:
  void give_way() override;
  struct Held {
    Peer lender;
    Time expires;
    std::set<SetId> sets;
    /// When the lender's silence is next looked into, and how often it has been.
    Time next_check;
    unsigned checks = 0;
    bool is_lost = false;
    /// The counts in a row that have differed from the lender's.
    unsigned differences = 0;
  };

  struct Origin {
    uint64_t mirror = 0;
    /// Zero for a shared set.
    Peer owner;
  };

  /// The runs of some sets, one after another.
  struct Walk {
    std::set<SetId> sets;
    /// The one that it has begun, its next few runs, and where those after them begin.
    SetId set;
    std::vector<RunMask> runs;
    std::optional<uint32_t> rest;
  };

  struct Orphans {
    Time expires;
    /// As in RunMask.
    std::map<uint32_t, uint32_t> runs;
    Time next_check;
  };

  struct Deferred {
    SetId set;
    std::vector<PageIndex> pages;
    std::function<void()> answer;
  };

  size_t room_beside(size_t free, size_t more = 0) const;
  size_t allowed() const { return room_beside(keep_free_); }
  /// If `more` hosted pages went.
  size_t spare(size_t more = 0) const {
    return std::max(room_beside(keep_free_from_new_, more), pages_.size()) - pages_.size();
  }
  bool enter(Held& held, uint64_t mirror, const HostedPages::Key& key);
  size_t size(const SetId& set) const { return pages_.size(set) + stripes_.size(set); }
  uint32_t mask(const SetId& set, uint32_t run) const {
    return pages_.mask(set, run) | stripes_.mask(set, run);
  }
  uint32_t orphans_in(const SetId& set, uint32_t run) const;
  MirrorState state_of(uint64_t mirror) const;
  void end(const Peer& from, const EndMirror& message);
  void take(const Peer& from, const ReplicaChanges& message, Bytes payload);
  void erase(const HostedPages::Key& key);
  bool defer(Deferred deferred, bool is_urgent);
  void answer_deferred();
  void drop_outermost(size_t pages);
  void adopt(const OrphanReplicas& news);
  /// Drops a slice of those that nobody has come for. False if there are none.
  bool drop_orphans();
  /// True if none is left.
  bool erase_some(const SetId& set);
  void tidy();

  std::optional<MirrorsList::Run> next_of(Walk& walk) const;
  void list(const Held& held);
  void list_some();
  void compare(const Peer& from, const LendersList& list);
  void check();
  void check_lender(uint64_t mirror, Held& held);
  void ask_owner(const SetId& set);
  void inherit_some();
  void inherit(const SetId& set, uint32_t run);

  Context& context_;
  Memory& memory_;
  Host& host_;
  size_t keep_free_;
  size_t keep_free_from_new_ = keep_free_;
  HostedPages pages_;
  Stripes stripes_{context_, pages_};
  std::vector<Deferred> deferred_;
  bool answering_ = false;
  /// By the mirror's id.
  std::map<uint64_t, Held> mirrors_;
  std::map<SetId, Origin> origins_;
  std::map<SetId, Orphans> orphans_;
  /// Sets that their owners have no use for.
  std::set<SetId> ended_;
  Walk to_list_;
  /// Shared runs whose provider is lost, and those that their provider has dropped.
  Walk to_inherit_;
  std::set<std::pair<SetId, uint32_t>> dropped_runs_;
  Timer tidy_;
  Timer list_{context_.timers, [this] { list_some(); }};
  Timer check_{context_.timers, [this] { check(); }};
  Timer inherit_{context_.timers, [this] { inherit_some(); }};
};

}  // namespace pagelend

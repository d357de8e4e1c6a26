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
class Replicas final : private Memory::Guest {
 public:
  /// `room` is what the lender tells owners.
  Replicas(Context& context, Memory& memory, std::function<uint32_t()> room);

  /// How much of the free memory new ones leave alone, and how much all do.
  void keep_free(size_t from_new, size_t from_all);
  /// Null unless the set is one of replicas. Those then stay, even if their lender has died.
  HostedPages* serve(const SetId& set);
  /// True if some of the pages must first be rebuilt. What `answer` returns is then called once
  /// they have been, or cannot be, and may come here again.
  template <class Pages, class Index, class Answer>
  bool defers(const SetId& set, const Pages& pages, Index index, const Answer& answer) {
    if (answering_ || stripes_.size(set) == 0) return false;
    Deferred deferred{.set = set, .answer = answer()};
    for (const auto& page : pages) deferred.pages.push_back(std::invoke(index, page));
    return defer(std::move(deferred));
  }
  /// The lender whose replicas these are. Null if there are none.
  const Peer* lender_of(const SetId& set) const;

 private:
  void give_way() override;
  struct Held {
    Peer lender;
    Time expires;
    std::set<SetId> sets;
  };

  struct Orphans {
    Time expires;
    /// As in RunMask.
    std::map<uint32_t, uint32_t> runs;
  };

  struct Deferred {
    SetId set;
    std::vector<PageIndex> pages;
    std::function<void()> answer;
  };

  size_t room_beside(size_t free) const;
  size_t allowed() const { return room_beside(keep_free_); }
  size_t spare() const {
    return std::max(room_beside(keep_free_from_new_), pages_.size()) - pages_.size();
  }
  bool enter(Held& held, uint64_t mirror, const HostedPages::Key& key);
  void tell_state(Held& held, uint64_t mirror, size_t takes);
  void take(const Peer& from, const ReplicaChanges& message, Bytes payload);
  void erase(const HostedPages::Key& key);
  bool defer(Deferred deferred);
  void answer_deferred();
  void drop_outermost(size_t pages);
  void adopt(const OrphanReplicas& news);
  /// Drops a slice of those that nobody has come for. False if there are none.
  bool drop_orphans();
  void tidy();

  Context& context_;
  Memory& memory_;
  std::function<uint32_t()> room_;
  size_t keep_free_;
  size_t keep_free_from_new_ = keep_free_;
  HostedPages pages_;
  Stripes stripes_{context_, pages_};
  std::vector<Deferred> deferred_;
  bool answering_ = false;
  /// By the mirror's id.
  std::map<uint64_t, Held> mirrors_;
  std::map<SetId, uint64_t> mirror_of_;
  std::map<SetId, Orphans> orphans_;
  Timer tidy_;
};

}  // namespace pagelend

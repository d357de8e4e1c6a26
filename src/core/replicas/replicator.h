#pragma once

#include <deque>
#include <map>
#include <unordered_set>

#include "core/epochs/placement.h"
#include "core/lender/lender.h"
#include "core/owner/links.h"
#include "core/replicas/change_stream.h"

namespace pagelend {

/// Copies the pages that this node hosts to its mirrors, so that its death costs their owners no
/// disk read. The owners' links and processors, which are the busy ones, do none of the work. Only
/// pages that have stayed for a while are copied, so a job that rewrites its heap causes few.
///
/// Once whole copies no longer fit in the cluster, it has its mirrors fold. A page that leaves must
/// then be sent once more, to take it out of its stripe.
class Replicator {
 public:
  Replicator(Context& context, Lender& lender, Links& links, Placement& placement);
  Replicator(const Replicator&) = delete;
  Replicator& operator=(const Replicator&) = delete;
  ~Replicator() {
    pages_.changed = nullptr;
    lender_.orphaning = nullptr;
    lender_.probe = nullptr;
  }

  /// For the bequest, in the daemon that stops.
  const Mirrors& mirrors() const { return mirrors_; }
  bool is_copied(const HostedPages::Key& key) const;
  void send_all_changes();
  /// And in the next one, whose mirrors these become unless it has some. They have more pages than
  /// it knows of, so nothing is compared until the end, or for longer if some never came.
  void inherit(const Mirrors& mirrors);
  void count_on(const HostedPages::Key& key);
  void end_inheriting(bool is_whole);

 private:
  using RunName = std::pair<SetId, uint32_t>;
  /// Sets of a run's pages, as in RunMask.
  struct Run {
    uint32_t copied = 0;
    /// Stored since the run's last turn.
    uint32_t fresh = 0;
    /// That of its place when `copied` was last looked at.
    uint16_t generation = 0;
    bool queued = false;
  };
  struct Progress {
    size_t copied = 0;
    size_t takes = 0;
    Time started{};
    ChangeStream stream;
    /// The runs that are yet to be listed for it.
    size_t unlisted = 0;
    /// It has been asked whether it has room to take this mirror's place.
    Mirror successor;
  };

  /// Null if there is none. Its copies are void if their mirror has been ended since, and it is
  /// then queued.
  Run* find(const RunName& name);
  void erase(const RunName& name);
  /// Up to this many, from `next` on, which is advanced. After the last it is the first again.
  std::vector<RunName> next_runs(RunName& next, size_t most) const;
  void requeue_some();
  /// No longer counts on the page's replica. False if it had none.
  bool part_with(const HostedPages::Key& key, Run& run);
  template <class Message = ReplicaChanges>
  void note(const HostedPages::Key& key, ReplicaChanges::Kind kind);
  template <class Message = ReplicaChanges>
  void send_changes(size_t place, std::vector<uint32_t> count = {});
  template <uint8_t Type>
  void uncover(const Peer& from, const PageList<Type>& list);
  bool should_fold();
  /// Whether the cluster has the memory for more, and they would last.
  bool may_copy(bool folds) const;
  void changed(const HostedPages::Key& key, bool stored);
  void queue(const RunName& name, Run& run);
  void take_turns();
  /// Gives the pages that it has sent.
  uint32_t copy(const RunName& name, uint32_t pages);
  /// Whether that mirror is in the own rack, though another rack now has room.
  bool can_leave_rack(size_t place);
  void review();
  void receive(const Peer& from, const MirrorState& state);
  /// None if the mirror has been ended.
  std::optional<size_t> place_of(const Peer& peer, uint64_t mirror) const;
  void list_some();
  void compare(const Peer& from, const MirrorsList& list);
  Mirror new_mirror(const Peer& peer);
  void start(size_t place);
  /// Whether that mirror is full, and lacks so much that another should take its place.
  bool falls_short(size_t place) const;
  void seek_successor(size_t place);
  /// Only if that node has been asked, and has room.
  void hand_over(const Peer& from, const MirrorState& state);
  void end(size_t place);
  void tell(const Peer& user);

  Context& context_;
  Lender& lender_;
  HostedPages& pages_;
  Links& links_;
  Placement& placement_;
  Mirrors mirrors_;
  std::array<Progress, Mirrors::kCount> progress_;
  /// The hosted pages that belong to each place.
  std::array<size_t, Mirrors::kCount> parts_{};
  /// How many mirrors have been ended in each place.
  std::array<uint16_t, Mirrors::kCount> generations_{};
  std::map<SetId, RunTable<Run>> runs_;
  size_t run_count_ = 0;
  /// Runs with pages to copy, each with the time of its turn.
  std::deque<std::pair<Time, RunName>> queue_;
  /// Those who have been told of the mirrors since the last review.
  std::unordered_set<Peer, Hash> told_;
  /// The last turn that sent pages, the answers that it still awaits, and when the next may begin.
  Time sent_at_{};
  size_t awaited_ = 0;
  Time rests_until_{};
  bool is_timed_ = false;
  bool folds_ = false;
  Time next_change_{};
  /// The pages that have left since the last review, and whether that found too many.
  size_t departures_ = 0;
  bool churns_ = false;
  PageLists<OrphanReplicas> orphans_;
  /// Until then owners may come for orphans, and must find the same mirrors.
  Time orphans_until_{};
  /// As the last daemon left them.
  Mirrors inherited_;
  Time compares_from_{};
  RunName next_listed_;
  RunName next_requeued_;
  Timer requeue_{context_.timers, [this] { requeue_some(); }};
  Timer list_;
  Timer turns_;
  Timer review_;
  Timer send_changes_;
};

}  // namespace pagelend

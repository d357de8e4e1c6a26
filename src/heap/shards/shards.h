#pragma once

#include "heap/shards/crew.h"

namespace pagelend::pager {

/// Lends a process's lanes to shards while it has enough misses that they can serve, and to as many
/// as keep up. The loop has the lanes otherwise, and during every change. It does no I/O.
/// journal/decisions/shards.md has the reasons.
class Shards {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// Whether the tables are current, and the process can evict.
    virtual bool may_lend() = 0;
    /// `rest` has given false, and would now give true.
    virtual void shards_rest() = 0;
    /// Each says whether the loop is to see that thread's next fault before anything is done.
    virtual bool handed_back(const Fault& fault) = 0;
    virtual bool missed(const PageMissed& miss) = 0;
    /// As in ShardCommons.
    virtual uint32_t clean_period() = 0;
  };

  Shards(Timers& timers, Quota& quota, AddressSpace& space, ProcessMemory& memory, Loader& loader,
         Listener& listener);
  Shards(const Shards&) = delete;
  Shards& operator=(const Shards&) = delete;
  ~Shards();

  /// Without one, the loop serves all.
  void use(ShardHost host) { host_ = std::move(host); }
  /// Call it before a change, and before the loop relies on having heard of all installs and
  /// events. The shards go on by themselves once there has been no such call for a moment.
  [[nodiscard]] bool rest();
  /// They rest from the call of `gone`, which comes later, for as long as the result exists.
  std::shared_ptr<void> keep_away(std::function<void()> gone);
  bool are_running() const { return crew_ && crew_->is_running(); }

 private:
  void count_fetch(PageRef page);
  void review();
  void resize(const Crew::Tally& tally, Duration passed);
  void give_up_for(Duration pause);
  void attend();
  void serve_faults();
  void steer();
  bool may_run();
  void look_for_laggard();

  Timers& timers_;
  Quota& quota_;
  AddressSpace& space_;
  ProcessMemory& memory_;
  Loader& loader_;
  Listener& listener_;
  ShardHost host_;
  std::shared_ptr<void> away_ = std::make_shared<bool>();
  std::function<void()> gone_;
  std::optional<Crew> crew_;
  /// How many are to serve. With none, the loop does.
  size_t wanted_ = 0;
  /// Pages that the loop has fetched since the last review, and that a shard could have.
  size_t fetched_ = 0;
  /// Of those and the shards' own, in the last review's interval, a millisecond.
  size_t rate_ = 0;
  size_t slack_reviews_ = 0;
  Time reviewed_{};
  Time busy_at_{};
  Time given_up_until_{};
  Duration next_pause_{};
  /// When they were last asked to rest, and when that rest began.
  Time disturbed_at_{};
  Time stopped_at_{};
  bool is_rest_awaited_ = false;
  /// When the queue for credit last moved or was empty, and where it stood.
  Time fed_at_{};
  uint64_t granted_ = 0;
  bool has_seen_laggard_ = false;
  Timer review_;
  Timer attend_;
};

}  // namespace pagelend::pager

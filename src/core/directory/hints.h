#pragma once

#include <optional>
#include <unordered_map>

#include "core/directory/homes.h"
#include "core/directory/messages.h"
#include "core/directory/report.h"

namespace pagelend {

/// A reader's copy of a set's entries, so that a warm fetch is one round trip. It is refreshed a
/// shard at a time, behind the fetches that use it.
class Hints {
 public:
  /// `can_copy` is asked for each lookup.
  Hints(Context& context, Links& links, const Homes& homes, DirectoryCounters& counters,
        Duration epoch, const SetId& set, uint32_t reader, std::function<bool()> can_copy);

  /// One of the run's holders, and never a lost one.
  std::optional<Peer> holder(Run run) const;
  std::vector<Peer> holders(Run run) const;
  /// For a run without a holder: the last that it had, whose mirror may still serve it.
  std::optional<Peer> former_holder(Run run) const;
  void forget_former_holder(Run run) { former_.erase(run); }
  /// Whether some reader was loading the run.
  bool loading(Run run) const;

  /// A fetch is going to that holder.
  void used(Run run, const Peer& holder);
  /// The holder did not have the run, whatever its home says for a while.
  void refute(Run run, const Peer& holder);

  /// For a run without a holder. Asks its home unless it has just answered. True if an answer is to
  /// be expected.
  bool inquire(Run run);
  /// Offers to load these runs of one shard.
  void claim(std::vector<Run> runs);
  void receive(const Peer& from, Entries& entries);

 private:
  struct Known {
    /// Both are sorted.
    std::vector<Entries::Copy> copies;
    std::vector<Run> loading;
    Time answered = Time::min();
    /// When a lookup that has not been answered counts as lost.
    Time awaited_until{};
    bool changing = true;
  };
  struct Holder {
    uint32_t copies = 0;
    /// Halved each epoch.
    uint32_t fetches = 0;
  };

  Known& known(Run run) { return shards_[layout_.shard_of(run).number]; }
  std::span<const Entries::Copy> copies(Run run) const;
  void ask(Run run, LookUp request);
  void replace_copies(Known& shard, std::vector<Entries::Copy> copies);

  Context& context_;
  Links& links_;
  const Homes& homes_;
  DirectoryCounters& counters_;
  Duration epoch_;
  Layout layout_;
  uint32_t reader_;
  std::function<bool()> can_copy_;
  std::vector<Known> shards_;
  std::map<Entries::Copy, Time> refuted_;
  std::unordered_map<Run, Peer> former_;
  std::unordered_map<Peer, Holder, Hash> holders_;
  /// Fetches in the present epoch, which ends at `epoch_ends_`, and in the last.
  uint32_t fetches_ = 0;
  uint32_t fetches_before_ = 0;
  Time epoch_ends_{};
};

}  // namespace pagelend

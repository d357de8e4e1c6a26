#pragma once

#include <deque>
#include <mutex>

#include "core/owner/shard_link.h"
#include "wire/envelope.h"
#include "wire/link_model.h"

namespace pagelend {

/// What a node's shards need to speak for it from ports of their own. It outlives their links.
struct ShardPorts {
  /// What the node may change while links are open.
  struct Settings {
    KeyRing keys;
    NetworkFaults faults;
    int dscp = 0;
  };

  /// A boot id that is one link's alone, and with it a key, nonces and replay windows. Lenders
  /// remember every boot id, so it passes from a closed link to the next.
  struct Voice {
    explicit Voice(const KeyRing& keys) : envelope({.boot = random_boot_id()}, keys, counters) {}
    /// Lets the loop see the counters.
    void show_counters();

    WireCounters counters;
    Envelope envelope;
    std::array<std::atomic<uint64_t>, WireCounts().size()> shown{};
    bool is_taken = false;
  };

  /// These three are for the loop.
  template <class Change>
  void change(Change change) {
    const std::scoped_lock lock(mutex);
    change(settings);
    ++revision;
  }
  Voice& take_voice();
  WireCounters counters_with(const WireCounters& own) const;

  /// For any thread: calls `apply(settings)` unless it has `seen` them.
  template <class Apply>
  void follow(std::optional<uint64_t>& seen, Apply apply) {
    if (seen == revision) return;
    const std::scoped_lock lock(mutex);
    seen = revision;
    apply(settings);
  }

  Peer owner;
  /// The loop's, in a local cluster. Only the loop reads it.
  const LinkModel* model = nullptr;
  std::deque<Voice> voices;
  /// A link takes the lock only when the revision has changed.
  std::atomic<uint64_t> revision = 0;
  std::mutex mutex;
  Settings settings;
};

}  // namespace pagelend

#pragma once

#include <tsl/robin_map.h>

#include "core/base/context.h"
#include "core/epochs/placement.h"
#include "core/owner/congestion.h"
#include "core/owner/counters.h"

namespace pagelend {

/// Whether a peer that was asked something is answering. Any answer makes it `answering` again.
enum class Health : uint8_t {
  answering,
  /// Nothing for three probes, about 9 ms on a fast network, or 39 ms while many peers answer
  /// late: faults do not wait for it.
  silent,
  /// Nothing for about 50 ms: it is asked for no page, and what it held is put elsewhere.
  lost,
};

/// What this node knows of the peers that it borrows from: their round trips and their health. It
/// probes a peer that leaves a request unanswered, so one lost packet is not taken for a death.
class Links {
 public:
  Links(Context& context, Placement& placement, OwnerCounters& counters);

  /// A request that calls for an answer has just been sent.
  void asked(const Peer& peer);
  /// Any answer.
  void heard(const Peer& peer);
  /// An answer that tells a lender's room, and how many pages it refused.
  void heard(const Peer& peer, size_t room, size_t refused);
  bool heard_since(const Peer& peer, Time then) const;
  /// Records a round trip. Returns by how much it exceeds the shortest.
  Duration timed(const Peer& peer, Duration round_trip);

  /// The shortest round trip of each peer that has been timed since the last call.
  std::vector<std::pair<Peer, Duration>> take_quickest();

  /// A request has had no answer within `patience`.
  void late(const Peer& peer);
  /// It has answered a request that was repeated or given up.
  void answered_after_all(const Peer& peer);
  /// The round trip of a request that was given up. It counts only if no other is known.
  void timed_after_all(const Peer& peer, Duration round_trip);
  /// Whether its last few answers have all been late. It is then better to ask a mirror.
  bool is_slow(const Peer& peer) const;
  /// As `is_slow`, but now and then false, so that a request finds out whether it still is.
  bool avoid(const Peer& peer);

  /// What a probe of a lender has taken lately.
  Duration round_trip() const { return round_trip_; }
  /// The shortest that any other node has ever taken, which no busy loop has lengthened.
  Duration shortest_round_trip() const {
    return shortest_ == Duration::max() ? round_trip_ : shortest_;
  }
  /// Times a probe of some lender, unless `round_trip` is up to date.
  void keep_timed();

  Health health(const Peer& peer) const;
  /// How long to wait for an answer before asking again.
  Duration patience(const Peer& peer) const;

  /// Called when a peer's health gets worse. The listeners outlive the links' use.
  std::vector<std::function<void(const Peer&, Health)>> listeners;
  /// Of fetches, and of pushes.
  Congestion inward;
  Congestion outward;

 private:
  struct Link {
    Duration shortest = Duration::max();
    Duration quickest_lately = Duration::max();
    Duration smoothed{};
    Duration deviation{};
    Time last_asked;
    Time last_heard;
    Time waiting_since;
    Time next_probe = kNever;
    Time next_trial;
    Time next_backing_off;
    uint8_t probes = 0;
    uint8_t late_in_row = 0;
    bool watched = false;
    /// Placement was told that it is silent, and has not been told its room since.
    bool shunned = false;
  };

  static Health health(const Link& link);
  static Duration calm_interval(const Link& link);
  static Duration path(const Link& link);
  Duration probe_interval(const Link& link) const;
  void note_round_trip(Duration round_trip);
  void note_wait(const Peer& peer, const Link& link);
  void probe_due();
  void forget_unused();

  Context& context_;
  Placement& placement_;
  OwnerCounters& counters_;
  tsl::robin_map<Peer, Link, Hash> links_;
  std::vector<Peer> watched_;
  /// The last few peers that answered, but so late that they could be taken for silent.
  std::vector<std::pair<Peer, Time>> slow_;
  Time congested_until_{};
  Duration round_trip_ = 150us;
  Duration shortest_ = Duration::max();
  Time timed_until_{};
  /// The probe that is being timed.
  std::optional<std::pair<Peer, Time>> timing_;
  Timer probe_;
  Timer forget_;
};

}  // namespace pagelend

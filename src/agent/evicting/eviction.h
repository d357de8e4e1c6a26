#pragma once

#include "agent/attaching/link.h"
#include "agent/evicting/staging.h"

namespace pagelend::agent {

/// Takes pages out of this process. The agent's thread only, holding Process::layout.
///
/// A page is moved away in one step, which causes no event and can lose no write. One that the
/// kernel turns out to be using is moved back. Nothing here waits for a page to be fetched.
class Eviction {
 public:
  /// The link is the agent's own, and `guard` is for Staging.
  Eviction(int userfaultfd, int guard, const Link& link);

  /// The orders are sorted by address.
  void carry_out(std::span<job::Order> orders);
  /// An evicted page has no soft-dirty bit, and whoever has cleared those takes it for unwritten.
  bool hides_writes(std::span<const job::Order> orders) const;

 private:
  using Victims = std::span<Victim>;

  /// True if it has write-protected the dirty ones.
  bool guard_soft_dirty_bits(Victims victims) const;
  void unprotect_what_stays(Victims victims) const;
  void take(Victims victims);
  /// As Staging::take.
  long stage(Victims run, Staging::Place place = Staging::Place::any);
  void take_one(Victim& victim);
  void put_back_at_once(Victims run);
  void put_back(Victim& victim);
  long try_to_put_back(Victim& victim);
  void take_unmatched(Victims victims);
  void take_protected(Victims victims, int protection);
  bool make_writable(Victims run) const;
  void restore_protection(Victims victims, int protection);
  void await_events() const;
  long look_at(Range range) const;

  int userfaultfd_;
  const Link& link_;
  Staging staging_;
  /// The node has not ended its turn, so the rest of this batch stays.
  std::atomic<bool> node_is_stopped_ = false;
  /// The process is no longer as its program left it, so the job must be ended.
  bool damaged_ = false;
};

}  // namespace pagelend::agent

#pragma once

#include <deque>

#include "core/base/context.h"
#include "core/epochs/messages.h"
#include "core/epochs/pace.h"

namespace pagelend {

/// Finds nodes that are not members, and merges groups. A node that has just started is a group of
/// one, so joining and the healing of a partition are the same thing: the smaller group hands its
/// members to one node of the larger.
class Discovery {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// The round that this node follows.
    virtual Round round() const = 0;
    /// A member has said where it stands.
    virtual void heard_of(const Peer& from, const Hello& answer) = 0;
    /// There are new `joiners`, which have got as far as this round's number.
    virtual void joiners_wait(uint64_t number) = 0;
  };

  Discovery(Context& context, Pace pace, Roster& roster, std::vector<Address> seeds,
            Listener& listener);

  /// Greets a few seeds and former members that are not members now.
  void probe();
  /// Call it with each plan. It forgets the joiners that are in, and greets a seed until one is.
  void planned();

  /// Call it with each poll. When the next is overdue, it asks members whether this node still is
  /// one.
  void polled() { ask_around_.start_in(pace_.epoch + pace_.gathering()); }
  /// Tells a node where this one stands.
  void answer(const Peer& to);
  /// Makes the node one of the `joiners`.
  void put_forward(const Peer& peer);
  /// The nodes that have asked this one to bring them in, and are not in yet.
  std::vector<Peer> joiners() const;

 private:
  struct Joiner {
    Peer peer;
    int plans_left;
  };

  void probe_early();
  Hello hello() const;
  void greet(const Peer& peer) { context_.router.send(peer, hello()); }
  void greeted(const Peer& from, const Hello& hello);
  void join(const Peer& contact, std::span<const Peer> members);
  void admit(const Join& join);

  Context& context_;
  Pace pace_;
  Roster& roster_;
  std::vector<Address> seeds_;
  Listener& listener_;
  int plans_with_seed_ = 0;
  std::deque<Address> former_;
  std::vector<Joiner> joiners_;
  Timer ask_around_;
  int early_probes_ = 0;
  Timer probe_early_;
};

}  // namespace pagelend

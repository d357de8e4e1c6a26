#pragma once

#include "core/epochs/control_link.h"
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
    /// How many nodes its last plan was made for, or 1 if that is long ago. The roster may be
    /// larger, and mostly out of reach.
    virtual size_t strength() const = 0;
    /// A member has said where it stands.
    virtual void heard_of(const Peer& from, const Hello& answer) = 0;
    /// There are this many new `joiners`, which have got as far as this round's number.
    virtual void joiners_wait(size_t count, uint64_t number) = 0;
  };

  Discovery(Context& context, ControlLink& link, Pace pace, const Roster& roster,
            std::vector<Address> seeds, Listener& listener);

  void set_seeds(std::vector<Address> seeds);

  /// Greets these, and a few seeds and former members that are not members now.
  void probe(std::vector<Address> chosen = {});
  /// Call it with each plan. It forgets the joiners that are in.
  void planned();
  /// One of the seeds, until one of them has been a member for a while.
  std::vector<Address> absent_seed() const;

  /// Call it with each poll. When the next is overdue, it asks members whether this node still is
  /// one.
  void polled() { ask_around_.start_in(pace_.epoch + pace_.gathering()); }
  /// Tells a node where this one stands.
  void answer(const Peer& to);
  /// Another group has claimed this node, whose trusted members these were. The rest of them would
  /// be left without polls, or the two groups would poll it by turns for ever.
  void bring_along(const std::vector<Peer>& trusted);
  /// In its first epochs, a node with many seeds hands those who ask it to join up their tree.
  bool is_starting() const;
  /// They wait for this node to bring them in.
  void put_forward(std::span<const Peer> peers, bool hearsay);
  /// The change that brings in the nodes that wait for this one to do so.
  RosterChange joiners() const;
  /// Those of them that are not hearsay.
  std::vector<Peer> known_joiners() const;

 private:
  struct Joiner {
    Peer peer;
    bool hearsay;
    int plans_left;
  };

  /// The seeds form a tree, by their order. Gives the node above this one's group, if it is in it.
  std::optional<Address> seed_above() const;
  size_t place_of(const Address& seed) const;
  bool is_in_tree() const;
  /// Whether the other group is to join this one.
  bool should_invite(const Peer& from, const Hello& hello) const;
  bool awaits_contact() const;
  void pass_joiners_on();
  void probe_early();
  void sweep();
  Hello hello() const;
  void greet(const Peer& peer) { link_.send(peer, hello()); }
  bool has_seed() const;
  /// Call it with each greeting of a node that has just started.
  bool in_crowd();
  void greeted(const Peer& from, const Hello& hello);
  void join(const Peer& contact, const std::vector<Peer>& peers);
  bool is_hearsay(const std::vector<Peer>& trusted) const;
  void admit(const Join& join);

  Context& context_;
  ControlLink& link_;
  Pace pace_;
  const Roster& roster_;
  std::vector<Address> seeds_;
  Listener& listener_;
  Time started_ = context_.now();
  int plans_with_seed_ = 0;
  /// The round of the group that was last invited, and the time before which no Join is repeated.
  Round invited_;
  Time next_join_;
  Time last_newcomer_;
  std::vector<Joiner> joiners_;
  Timer ask_around_;
  int early_probes_ = 0;
  Timer probe_early_;
  /// How many of the seeds the sweep has passed.
  size_t swept_ = 0;
  bool has_swept_ = false;
  Timer sweep_;
  /// Until then, a node that was heard outside the group may make the sweep needless.
  Time strangers_until_{};
  Peer contact_;
  Timer ask_contact_;
  /// Until then, nodes that ask this one to join are passed on to the contact.
  Time passes_on_until_{};
  std::vector<Peer> to_pass_on_;
  Timer pass_on_{context_.timers, [this] { pass_joiners_on(); }};
};

}  // namespace pagelend

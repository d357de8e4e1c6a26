#pragma once

#include "core/epochs/control_link.h"
#include "core/epochs/messages.h"
#include "core/epochs/pace.h"

namespace pagelend {

/// One node's place in one round's tree. It cuts its arc into kFanOut, or fewer if it has been
/// busy, polls one member of each piece, and merges their reports. The piece of a member that does
/// not answer goes to the next, and is halved if that fails too. So the tree mends within the
/// round, and is never agreed on.
class Gather {
 public:
  struct Child {
    Peer peer;
    size_t nodes = 0;
  };

  /// `done` gets the merged report, never from within `start`.
  Gather(Context& context, ControlLink& link, Pace pace, const Roster& roster,
         std::function<void(Report&)> done);

  /// The roster is the poll's. `own` is this node's report, and `began` the start of the round.
  /// Each child is expected to cost `extra` messages more than usual. With
  /// `expects_silence`, it can also afford to replace each.
  void start(const Poll& poll, Time began, Report own, size_t extra, bool expects_silence);
  void stop() { timer_.cancel(); }
  /// A child follows a greater round, as the members below it will. It is neither waited for nor
  /// replaced.
  void lose(const Peer& child);
  bool running() const { return timer_.running(); }
  /// Those who answered in the latest round, and pass its plan on.
  std::vector<Child> children() const;

 private:
  enum class State : uint8_t { polled, working, reported, silent, elsewhere };
  struct Branch {
    Peer head;
    /// The members below the head.
    Arc arc;
    /// Whether an earlier head of these members was silent.
    bool replacing = false;
    State state = State::polled;
    int polls = 0;
    Time first_poll;
    Time last_poll;
  };

  std::vector<uint32_t> positions(const Arc& arc) const;
  void branch_out(const Arc& arc, size_t pieces, bool replacing);
  void poll(Branch& branch);
  Branch* branch_of(const Peer& from, const Round& round);
  void receive(const Peer& from, const Report& report);
  Time next_poll(const Branch& branch) const;
  /// What the allowance leaves once the branches so far have been served.
  size_t spare() const;
  void replace_silent();
  void advance();
  void finish();

  Context& context_;
  ControlLink& link_;
  Pace pace_;
  const Roster& roster_;
  std::function<void(Report&)> done_;
  Poll poll_;
  Time began_;
  size_t pieces_ = kFanOut;
  Report merged_;
  std::vector<Branch> branches_;
  Timer timer_;
};

/// The arc of all members for the round with this number.
Arc whole_ring(uint64_t number, size_t members);

}  // namespace pagelend

#pragma once

#include <set>
#include <utility>

#include "volume/format.h"
#include "volume/strict_witness.h"

namespace pagelend::volume {

/// The owner's side of one strict volume. It asks the witnesses for the newest commit, claims a
/// term, and then has each commit noted. Those that answer a claim and those that took a note have
/// two in common, so one of them may have been put back too. journal/decisions/strict-volumes.md
/// has the proof. It does no I/O. Callbacks are dropped on destruction, and must not destroy it.
class Quorum {
 public:
  static constexpr size_t kLeastWitnesses = 3;
  static constexpr size_t kMostWitnesses = 4;
  /// How long those that take a `Done` wait for witnesses.
  static constexpr Duration kPatience = 10s;

  /// Gets a state for the user, or an empty one for success.
  using Done = std::function<void(const std::string& trouble)>;

  /// For a file with this in its root. Calls `outdated` when that turns out to be an old copy.
  Quorum(Context& context, std::string name, const Strict& found, std::function<void()> outdated);
  /// For a volume that is yet to be created: `recruit` its witnesses, and `stamp` its first root.
  static Strict blank(Random& random) { return {.id = random() | 1U}; }

  /// The file has been read again.
  void found(const Strict& root);
  /// Succeeds once witnesses, asked after this call, have the file's commit as the newest.
  void confirm(const Done& done);
  /// The same, whatever they had.
  void overrule(const Done& done);
  /// Has the volume's deletion noted. If too few answer at first, nothing has changed.
  /// For an old copy of one that has last run on another node, it succeeds without a note.
  void end(const Done& done);
  /// Chooses the witnesses that answer, and enough of these nodes. The next commit adds them, and
  /// the one after it drops the rest. With `force`, it does without those that have no answer.
  void recruit(const std::vector<Address>& nodes, bool force, Done done);

  /// Makes the root that of the next commit. The last one must have been noted.
  void stamp(Strict& root);
  /// That commit has been synced. Calls `noted` when it has been, however long that takes.
  void saved(const Strict& root, std::function<void()> noted);

  /// Calls `confirmed` when witnesses have answered a round that began after this call, however
  /// long that takes. No other copy had then saved a write before the call.
  void await_round(std::function<void()> confirmed);

  void hear(const Peer& from, const StrictAnswer& answer);

  const Strict& root() const { return root_; }
  bool is_outdated() const { return phase_ == Phase::outdated || ending_; }
  /// It does not know yet that the file is the newest, or its witnesses have stopped answering.
  bool is_waiting() const;
  /// Some `Done` is still to be called.
  bool is_awaited() const;
  bool is_recruiting() const { return survey_ || enrolled_; }
  bool hears(const Address& witness) const;
  /// "ok", or a word and the reason for it.
  std::string state() const;

 private:
  enum class Phase : uint8_t { asking, claiming, telling, outdated };
  /// What becomes of a file that the witnesses contradict.
  enum class IfOld : uint8_t { refuse, accept, discard };
  struct Waiter {
    /// It needs a later round than this.
    uint64_t round = 0;
    Time until = kNever;
    IfOld if_old = IfOld::refuse;
    Done done;
  };
  /// The search for witnesses.
  struct Survey {
    uint64_t round = 0;
    /// In the order of preference.
    std::vector<Address> nodes;
    bool force = false;
    Time until{};
    Done done;
    /// Who has answered, and whether they know the volume.
    std::map<Address, bool> answers;
  };

  uint64_t draw();
  Term next_term();
  bool is_from_elsewhere(const Note& note) const;
  void wait(Time until, IfOld if_old, Done done);
  void release(const std::function<bool(const Waiter&)>& which, const std::string& trouble);
  void begin(Phase phase);
  void send();
  bool has_quorum(const std::vector<Address>& witnesses) const;
  void advance();
  void judge();
  void refuse(const Note& newest);
  void choose();
  void end_enrolment(const std::string& trouble);
  void review_enrolment();
  void tick();
  bool is_own_witness() const;
  std::string waiting() const;
  std::string silent() const;

  Context& context_;
  std::string name_;
  /// What witnesses know it by. A file that is copied to another name is another volume.
  uint64_t key_;
  Strict root_;
  std::function<void()> outdated_;

  Phase phase_ = Phase::asking;
  StrictRequest request_;
  Time began_{};
  /// The answers to `request_` that count, and whether they were enough.
  std::map<Address, Note> answers_;
  bool complete_ = false;
  uint64_t highest_term_ = 0;
  /// The mark that was last noted in this term.
  std::optional<uint64_t> noted_;
  bool was_deleted_ = false;
  bool lives_elsewhere_ = false;
  bool ending_ = false;
  std::map<Address, Time> heard_;
  std::vector<Waiter> waiters_;

  std::optional<Survey> survey_;
  /// The next witnesses: while they are being enrolled, and then until a commit names them.
  std::vector<Address> joining_;
  std::optional<std::vector<Address>> joined_;
  /// Waits for the file to be confirmed, and then until that time for all who join.
  Done enrolled_;
  std::optional<Time> enrolling_until_;
  /// The user has said that these are gone for good.
  std::set<Address> excused_;
  Timer tick_;
};

std::string address_text(const Address& address);

}  // namespace pagelend::volume

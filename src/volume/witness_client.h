#pragma once

#include "core/base/context.h"
#include "volume/format.h"
#include "volume/witness.h"

namespace pagelend::volume {

/// Whether a volume's file is the newest that its node has saved.
enum class Standing : uint8_t {
  asking,       ///< It must not be served yet.
  unconfirmed,  ///< It is a copy, and must not be served until witnesses know it for the newest.
  unverified,   ///< Nobody has vouched for it. It is served, and may still turn out to be either.
  current,      ///< Witnesses know the volume, and none knows a state that it lacks.
  outdated,     ///< It must not be served until its user accepts the loss.
};

/// The owner's side of witnessing. It tells the next few nodes on the ring of each commit, and asks
/// them about each volume that it finds on its disk. It does no I/O, and no commit waits for it.
class WitnessClient {
 public:
  struct Options {
    /// The configured nodes, which can be asked before this one has joined them.
    std::vector<Address> seeds;
    Duration epoch{};
    /// The time since 1970.
    std::function<Duration()> date = [] { return Duration{}; };
    /// How many are configured, with those whose names have not resolved yet.
    size_t hosts = 0;
  };
  /// What the node can tell of a file without asking.
  struct Clues {
    Past past;
    /// It is not the file that the node last wrote.
    bool is_copy = false;
    /// The newest commit that the node has noted outside its store.
    CommitId noted;
    /// Its generation began under another name or on another node, so it has replaced nothing here.
    bool is_stranger = false;
    /// The node has run without it since.
    bool was_away = false;
    /// Its commits count as saved only once a quorum has noted them.
    bool is_strict = false;
  };
  /// Is called when a volume's standing has changed, or `needs_generation` has become true.
  using Changed = std::function<void(const std::string& name)>;

  /// `members` is sorted by the hash of the address, is kept up to date, and outlives this object.
  WitnessClient(Context& context, const std::vector<Peer>& members, const Options& options,
                Changed changed);

  ~WitnessClient();

  void set_seeds(const std::vector<Address>& addresses);

  /// The nodes that it tells, the nearest on the ring first.
  std::vector<Address> addresses() const;

  /// The volume's file has this id, which may not be synced yet. Unless that is what was last
  /// known of it, the witnesses are asked.
  void found(const std::string& name, CommitId id, const Clues& clues);
  /// The user has created the volume or accepted its loss, so whatever came before is void.
  void began(const std::string& name, CommitId id);
  /// Gives the root its next commit's id, and the past that goes with it.
  void number_commit(const std::string& name, Root& root);
  /// A root with this id has been synced.
  void saved(const std::string& name, CommitId id);
  /// Has the witnesses of the volume's former node no longer confirm a copy there. The file that
  /// was left there goes on, since that node's clients may still use it.
  void moved(const std::string& name, const Move& move);
  /// The volume's removal has been synced.
  void deleted(const std::string& name);

  /// The functions below need a name that was found or begun.
  Standing standing(const std::string& name) const { return volumes_.at(name).standing; }
  /// The newest id that a witness or a clue has given, or the zero id.
  CommitId newest_known(const std::string& name) const { return volumes_.at(name).newest_known; }
  /// The id that any later file of this name must have reached, once that is settled.
  std::optional<CommitId> to_remember(const std::string& name) const {
    return volumes_.at(name).to_remember();
  }
  /// Whether a volume that `began` has a generation that some witness takes for an old one.
  bool needs_generation(const std::string& name) const;

 private:
  /// One run of one volume.
  struct Run {
    uint64_t number = 0;
    CommitId found;
    Clues clues;
    std::optional<CommitId> saved;
    Standing standing = Standing::asking;
    bool chosen_by_user = false;
    bool has_skipped = false;
    /// Some witness knows a verified state of it; knows the last such; knows the one that was
    /// found.
    bool known = false;
    bool vouched_for = false;
    bool recognised = false;
    /// Some witness knows that it has gone on on another node.
    bool has_moved = false;
    /// The move by which it came here, and when that is told again.
    Move move;
    Time move_due = kNever;
    /// The member that was told last. A move from an unknown node goes round the whole ring.
    Address move_told;
    CommitId newest_known;
    /// How much longer the witnesses are waited for, and when that was last worked out.
    Duration patience{};
    std::optional<Time> reviewed;
    /// When a deletion is no longer told.
    Time until = kNever;
    /// Who has answered, and what they had been told.
    std::map<Peer, std::optional<CommitId>> answers;

    /// The last commit that was not made on an unverified copy.
    CommitId base() const;
    std::optional<CommitId> to_remember() const;
    /// An outdated file's last commit, if it was made unverified. Else the zero id.
    CommitId stray() const;
    /// What this witness should remember.
    std::optional<CommitId> to_tell(const Peer& witness) const;
    bool has_heard(const Peer& witness) const;
    bool has_answer_of(const Peer& witness) const;
    bool follows(CommitId other) const;
    /// False if a volume that had this commit cannot be the one that was found.
    bool weigh(CommitId testified);
  };

  Run& start_run(const std::string& name, CommitId id);
  std::vector<Peer> witnesses(size_t of_each_ring) const;
  void send(const Peer& to, const std::string& name, const Run& run, bool wants_answer);
  void tell_nearest(const std::string& name, const Run& run);
  void hear(const Peer& from, const VolumeTestimony& testimony);
  void judge(const std::string& name, Run& run);
  void settle(const std::string& name, Run& run, Standing standing);
  void tell_move(const std::string& name, Run& run);
  bool awaits_names() const;
  void review();

  Context& context_;
  const std::vector<Peer>& members_;
  std::vector<Peer> next_seeds_;
  bool asks_all_seeds_ = true;
  size_t hosts_;
  bool lacks_addresses_ = false;
  /// Until when those are waited for, counted from the first review.
  Time addresses_due_ = kNever;
  Duration epoch_;
  std::function<Duration()> date_;
  Changed changed_;
  std::map<std::string, Run> volumes_;
  Timer review_;
};

}  // namespace pagelend::volume

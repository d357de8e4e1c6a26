#pragma once

#include <deque>
#include <map>

#include "config/config.h"
#include "core/cache.h"
#include "volume/nbd/handshake.h"
#include "volume/nbd/last_commits.h"
#include "volume/nbd/unsaved_writes.h"
#include "volume/nbd/volume_folder.h"
#include "volume/quorum.h"
#include "volume/witness_client.h"

namespace pagelend::nbd {

/// A node's volumes: one file each in the backing store, opened when a client first asks for it.
/// A volume is for the user who created it, and for admins. Runs on the loop's thread, and
/// after construction never waits for the disk there.
class Catalog : public Exports {
 public:
  static constexpr size_t kMaxNameBytes = volume::Witness::kMaxNameBytes;
  static constexpr size_t kMaxVolumesOfUser = 64;

  struct Entry {
    /// These three are 0 if the file is too damaged to tell.
    uid_t owner = 0;
    uint64_t size_bytes = 0;
    uint64_t volume_id = 0;
    /// Why it could not be opened, the last time that was tried.
    std::string error;
    std::shared_ptr<volume::Volume> volume;
    /// Only a strict volume has one. It must agree, beside all that any volume needs.
    std::shared_ptr<volume::Quorum> quorum;
    /// The space that its file took when the node started, and the file while it is loaded.
    uint64_t found_bytes = 0;
    std::weak_ptr<DiskFile> file;
    /// It has been read, and waits for another volume to come to rest and make room.
    std::unique_ptr<volume::Contents> contents;
    /// Its map's memory, until the volume takes that over.
    std::unique_ptr<volume::TableCharge> map_charge;
    /// Those who wait for it to be loaded, and then those who wait for its witnesses.
    std::vector<Opened> loading;
    std::vector<std::function<void()>> asking;
    /// Those who wait for it to be given an earlier daemon's unsaved writes, once it is loaded.
    std::vector<Opened> restoring;
    bool is_restored = false;
    /// From when the node is to open it without a client, for those writes or to mend a root.
    Time opening_due = kNever;
    /// From when it may look for a strict volume's fourth witness.
    Time recruiting_due{};
    /// Commands that may still lack an answer, and when they stop waiting for witnesses.
    std::vector<std::pair<Time, std::weak_ptr<std::function<void(const std::string&)>>>> commands;
    /// Its file, as in volume::Root, and the commit that was found there.
    uint64_t file_id = 0;
    volume::CommitId found;
    /// Whether its witnesses know of it. They do not until one of its roots has been read.
    bool witnessed = false;
    /// It is being created or deleted.
    bool hidden = false;
    bool renewing = false;
    /// A new generation has been begun, and its first commit is still being tried.
    bool awaits_generation = false;
    /// Of the sync when the node started.
    std::error_code sync_error;

    uint64_t stored_bytes() const;
    /// What it would take if all its data were rewritten.
    uint64_t most_bytes() const;
  };
  /// Gets an error message, or an empty one.
  using Done = std::function<void(const std::string&)>;
  using Outdated = std::function<void(const volume::Volume&)>;

  /// Finds the volumes that earlier daemons left. Calls `outdated` if a volume that it has handed
  /// out turns out to be an old copy, or is deleted.
  Catalog(Cache& cache, FileDisk& disk, const Config& config, Outdated outdated);
  ~Catalog() override;

  std::vector<std::string> names(uid_t user) const override;
  void open(const std::string& name, uid_t user, Opened done) override;
  bool has_lost_writes(const std::string& name) const override { return unsaved_.has_lost(name); }

  // These throw std::exception with a message for the user. `done` comes later, once the change is
  // on disk.

  const Entry& at(const std::string& name, uid_t user) const;
  void create(const std::string& name, uint64_t size_bytes, uid_t owner, bool strict,
              const Done& done);
  void remove(const std::string& name, uid_t user, const Done& done);
  /// Makes the volume's present content its newest.
  void accept_loss(const std::string& name, uid_t user, const Done& answer);
  /// Replaces a strict volume's silent witnesses. `force` is as in Quorum::recruit.
  void replace_witnesses(const std::string& name, uid_t user, bool force, const Done& answer);

  void set_seeds(const std::vector<Address>& seeds) { witnesses_.set_seeds(seeds); }

  /// Flushes every open volume, and calls `done` when each has been saved or has failed.
  void flush_all(const std::function<void()>& done);
  bool gives_space_back() const;
  /// Writes down what the next daemon needs.
  void leave(const std::function<void()>& done);

  /// "ok", or a word and the reason for it.
  std::string state_of(const std::string& name) const;

 private:
  void adopt(const VolumeFolder::Found& file);
  void inspect_again();
  void found(const std::string& name, const volume::Root& root, bool synced);
  volume::Origin origin_of(const std::string& name) const;
  void start_quorum(const std::string& name, const volume::Strict& root);
  void with_quorum(const std::string& name, void (volume::Quorum::*step)(const Done&),
                   const Done& failed, const std::function<void()>& action);
  Entry* entry_of(const std::string& name, const volume::Root& root);
  void witness(const std::string& name, const volume::Root& root, std::function<void()> noted);
  void create_file(const std::string& name, const Done& done);
  void remove_file(const std::string& name, const Done& done);
  void give_up_creating(const std::string& name, const std::string& why, const Done& done);
  void shut_out(const std::string& name);
  void number_commit(const std::string& name, volume::Root& root);
  void saved(const std::string& name, volume::CommitId id);
  void committed(const std::string& name, volume::CommitId id);
  void note_commit(const std::string& name);
  void unless_refused(const std::string& name, const Opened& done, std::function<void()> action);
  void load(const std::string& name, Opened done);
  void load_more();
  void restore(const std::string& name, Opened done);
  Done with_patience(const std::string& name, Done done);
  void tend();
  void open_unasked(const std::string& name);
  void loaded(const std::string& name, std::unique_ptr<volume::Contents> contents,
              const std::string& error);
  bool make_room_for(size_t leaves);
  bool can_close_a_volume() const;
  bool free_tables(std::function<void()> try_again);
  void offer_again();
  void when_settled(const std::string& name, std::function<void()> action);
  bool stands(const std::string& name, volume::Standing standing) const;
  bool is_refused(const std::string& name) const;
  void standing_changed(const std::string& name);
  void renew(const std::string& name, Done done);
  std::string abandon_generation(const std::string& name, std::error_code failure);
  void work_out_shares();
  uint64_t free_disk_bytes();
  void close(Entry& entry);
  void dismantle();

  Context& context_;
  const std::vector<Peer>& members_;
  ResidentSet& resident_;
  FileDisk& disk_;
  VolumeFolder folder_;
  LastCommits last_commits_;
  UnsavedWrites unsaved_;
  volume::Resources resources_;
  Outdated outdated_;
  volume::WitnessClient witnesses_;
  std::map<std::string, Entry> entries_;
  std::deque<std::shared_ptr<volume::Volume>> deleted_;
  Timer dismantle_;
  /// Volumes and quorums that must not go on, and cannot be destroyed from their own callbacks.
  std::vector<std::shared_ptr<void>> abandoned_;
  std::vector<std::string> to_load_;
  /// Those that are being loaded: one of any size, and others with the leaves that they may have.
  std::string large_map_;
  std::map<std::string, size_t> small_maps_;
  std::vector<std::function<void()>> awaiting_tables_;
  Timer destroy_abandoned_;
  Timer inspect_again_;
  Duration inspection_pause_ = 1s;
  Timer offer_again_;
  Timer tend_;
  /// What volumes leave of the disk to jobs, and when that is worked out again.
  uint64_t jobs_share_bytes_ = 0;
  /// The same for what each user leaves to the others. Empty unless several have volumes.
  std::map<uid_t, uint64_t> others_share_bytes_;
  Time share_known_until_{};
};

}  // namespace pagelend::nbd

#pragma once

#include <deque>
#include <list>

#include "core/cache.h"
#include "volume/nbd/change_files.h"
#include "volume/nbd/promises.h"
#include "volume/volume.h"

namespace pagelend::nbd {

/// A client may outlive the daemon, and then flush on a new connection. So before a change is
/// answered, this copies it to a file in run_dir, where it stays until a commit has it. The next
/// daemon makes those changes again. The files count as the node's memory.
class UnsavedWrites {
 public:
  using Name = const std::string&;

  /// Calls `save` for a volume that has kept so much that it should commit.
  UnsavedWrites(Cache& cache, FileDisk& disk, const std::filesystem::path& run_dir,
                std::function<void(Name)> save);

  /// Gives a volume what was left for its commit under another name, unless that `has_owner`. It
  /// waits for the disk, so it is only for the node's start.
  void follow_renaming(Name name, volume::CommitId found,
                       const std::function<bool(const ChangeFiles::Label&)>& has_owner);
  /// A volume's file has this root and this kPromiseSlot.
  void found(Name name, const volume::Root& root, Bytes slot);
  /// Its file has come from elsewhere, and cannot tell whether it lacks answered writes.
  void doubt(Name name);
  /// Whether an earlier daemon has left something to do for a volume with this commit.
  bool concerns(Name name, volume::CommitId found) const;
  /// The volume has been loaded with this commit. Nothing may change it before `restore` is done.
  void loaded(Name name, volume::CommitId id, const std::shared_ptr<DiskFile>& file);
  /// Mends its root, and makes the changes that it lacks unless it is read-only. It fails if there
  /// are some and the root stays stale. One at a time, and the volume must last until `done`.
  void restore(Name name, volume::Volume& volume, const DiskDone& done);
  /// It lacks writes that were answered.
  bool has_lost(Name name) const;
  void accept_loss(Name name, const std::function<void()>& done);
  /// For a name whose volume is gone.
  void forget(Name name);

  /// These two are as in volume::Resources. `keep` fails if there is no room.
  void changed(Name name, const volume::Change& change);
  void keep(Name name, DiskDone done);
  void commit_began(Name name, volume::CommitId id);
  void committed(Name name);

  /// For a daemon that stops: lets what is still unsaved outlive the machine too.
  void preserve(const std::function<void()>& done);

 private:
  /// One file: the changes between the beginnings of two commits.
  struct Part {
    enum class State : uint8_t { inherited, restored, open, committing };

    ChangeFiles::Label label;
    State state = State::open;
    bool may_be_preserved = false;
    /// It lacks a change, so nothing can be answered before it is saved.
    bool has_gap = false;
    bool is_writing = false;
    bool has_asked_to_save = false;
    std::deque<volume::Change> unwritten;
    /// The number of the first of those.
    uint64_t next_change = 0;
    uint64_t written_bytes = 0;
    uint64_t restored_bytes = 0;
    /// Its share of the room, with the unwritten changes.
    size_t counted_bytes = 0;
    size_t charged_pages = 0;

    void add_to(Extent::Amount& amount) const {
      amount.bytes += restored_bytes;
      if (written_bytes + restored_bytes > 0 && amount.files < UINT8_MAX) ++amount.files;
    }
  };
  struct Waiter {
    /// It needs the changes before this one.
    uint64_t end = 0;
    DiskDone done;
  };
  struct Track {
    volume::CommitId saved;
    volume::CommitId begun;
    uint64_t changes = 0;
    size_t counted_bytes = 0;
    std::list<Part> parts;
    std::deque<Waiter> waiters;

    bool lacks(const Part& part) const {
      return part.state == Part::State::inherited && part.label.follows(saved);
    }
    bool lacks_any() const {
      return std::ranges::any_of(parts, std::bind_front(&Track::lacks, this));
    }
  };

  void restore_from(Name name, uint64_t offset, volume::Volume& volume, const DiskDone& done);
  void note_loss(Name name, std::string_view why);
  Part* find(const ChangeFiles::Label& label);
  void count(Part& part, size_t bytes);
  void leave_gap(Part& part);
  void drop(Name name, const std::function<bool(const Part&)>& which);
  void advance(Name name);
  void write_some(Part& part);
  void written(const ChangeFiles::Label& label, size_t changes, std::error_code error);

  Memory& memory_;
  ResidentSet& resident_;
  std::function<void(Name)> save_;
  ChangeFiles files_;
  Promises promises_;
  std::map<std::string, Track> tracks_;
  size_t room_bytes_;
  size_t counted_bytes_ = 0;
  uint64_t last_number_ = 0;
  Lifetime lifetime_;
};

}  // namespace pagelend::nbd

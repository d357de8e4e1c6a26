#pragma once

#include <deque>
#include <map>

#include "nbd/handshake.h"
#include "store/file_disk.h"

namespace pagelend::nbd {

/// A node's volumes: one file each in the backing store, opened when a client first asks for it.
/// A volume is for the user who created it, and for admins. Runs on the loop's thread.
class Catalog : public Exports {
 public:
  static constexpr size_t kMaxNameBytes = 64;
  static constexpr size_t kMaxVolumesOfUser = 64;

  struct Entry {
    /// Both are 0 if the file is too damaged to tell.
    uid_t owner = 0;
    uint64_t size_bytes = 0;
    /// Why it could not be opened, the last time that was tried.
    std::string error;
    std::shared_ptr<volume::Volume> volume;
    std::vector<Opened> opening;
    bool creating = false;
  };

  /// Finds the volumes that earlier daemons left.
  Catalog(Timers& timers, Memory& memory, ResidentSet& resident, SetOpener& opener, FileDisk& disk);

  std::vector<std::string> names(uid_t user) const override;
  void open(const std::string& name, uid_t user, Opened done) override;

  // These throw std::exception with a message for the user. `done` comes later, once the change is
  // on disk.

  const Entry& at(const std::string& name, uid_t user) const;
  void create(const std::string& name, uint64_t size_bytes, uid_t owner, DiskDone done);
  void remove(const std::string& name, uid_t user, DiskDone done);

  /// Flushes every open volume, and calls `done` when each has been saved or has failed.
  void flush_all(std::function<void()> done);

  /// The space that the volume's file takes.
  uint64_t stored_bytes(const std::string& name) const;

 private:
  std::filesystem::path path_of(const std::string& name) const;
  void load(const std::string& name);
  void sync_folder(DiskDone done);
  uint64_t free_disk_bytes();
  void dismantle();

  ResidentSet& resident_;
  FileDisk& disk_;
  volume::Resources resources_;
  std::map<std::string, Entry> entries_;
  std::deque<std::shared_ptr<volume::Volume>> deleted_;
  Timer dismantle_;
  uint64_t free_disk_bytes_ = 0;
  Time free_disk_known_until_{};
  Lifetime lifetime_;
};

}  // namespace pagelend::nbd

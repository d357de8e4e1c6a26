#pragma once

#include "core/base/lifetime.h"
#include "store/file_disk.h"
#include "volume/contents.h"

namespace pagelend::nbd {

/// The volumes' files in the backing store. Only `survey` waits for the disk.
/// Callbacks come later, and are dropped on destruction.
class VolumeFolder {
 public:
  struct Found {
    std::string name;
    uint64_t stored_bytes = 0;
    /// As in volume::Root.
    uint64_t file_id = 0;
    /// The root, or else why it cannot be had.
    std::optional<volume::Root> root;
    std::string error;
    /// Unless there is one, the root is sure to survive a power loss.
    std::error_code sync_error;
    /// A crash or damage has left it one good root, until it is loaded.
    bool roots_differ = false;
    /// As volume::predates_drafts says.
    bool predates_drafts = false;
    std::vector<std::byte> promise_slot;
  };
  using Created = std::function<void(std::error_code, uint64_t file_id)>;
  /// The file may be `gone` in spite of an error, but could then return after a power loss.
  using Removed = std::function<void(std::error_code, bool gone)>;

  VolumeFolder(Memory& memory, FileDisk& disk) : memory_(memory), disk_(disk) {}

  /// Finds the volumes that earlier daemons left, and removes those that they did not finish.
  std::vector<Found> survey() const;
  /// Looks at these volumes again, and then calls `found` for each.
  void inspect(std::vector<std::string> names, std::function<void(const Found&)> found);

  /// Leaves either a whole, synced volume or nothing. It fails if the file exists.
  void create(const std::string& name, const volume::Root& empty, const Created& done);
  /// These two fail likewise if another file than `file_id` has the name, unless that is 0.
  void load(const std::string& name, uint64_t file_id, const volume::ContentsLoaded& done,
            const volume::ChargeNode& charge);
  void remove(const std::string& name, uint64_t file_id, const Removed& done);
  /// The message for an error of those three.
  static std::string explain(std::error_code error);

 private:
  std::filesystem::path path_of(const std::string& name) const;
  void sync(const DiskDone& done);

  Memory& memory_;
  FileDisk& disk_;
  Lifetime lifetime_;
};

}  // namespace pagelend::nbd

#pragma once

// Which file and version this is. seal/version.h judges whether it has changed.

#include <sys/stat.h>

#include <chrono>
#include <cstdint>

namespace pagelend {

/// What changes whenever a file does, or is replaced. Its owner can set all but the ctime. All
/// machines see the same, and a seal has it.
struct FileIdentity {
  uint64_t size = 0;
  uint64_t inode = 0;
  int64_t ctime_ns = 0;
  int64_t mtime_ns = 0;

  static FileIdentity of(const struct stat& status) {
    const auto nanoseconds = [](const timespec& time) {
      return static_cast<int64_t>(static_cast<uint64_t>(time.tv_sec) * std::nano::den +
                                  time.tv_nsec);
    };
    return {static_cast<uint64_t>(status.st_size), status.st_ino, nanoseconds(status.st_ctim),
            nanoseconds(status.st_mtim)};
  }
  /// Two changes that are this far apart get different ctimes.
  std::chrono::nanoseconds tick() const {
    return std::chrono::milliseconds(ctime_ns % std::nano::den == 0 ? 2000 : 20);
  }
  /// The time since its last change, by this machine's clock.
  std::chrono::nanoseconds age() const;
  /// By this machine's clock: for this much longer, a change could get the same ctime. Negative
  /// once it cannot.
  std::chrono::nanoseconds rest_of_tick() const;
  auto operator<=>(const FileIdentity&) const = default;
};

/// One file of this machine, as it was at one time. Equal versions have equal content only if the
/// earlier was settled, and a file on that device has been open ever since: a later mount may get
/// the device's number. `fingerprint_of_identity` gives a name that outlasts that.
struct Version {
  dev_t device = 0;
  FileIdentity file;

  static Version of(const struct stat& status) { return {status.st_dev, FileIdentity::of(status)}; }
  bool is_of_same_file(const Version& other) const {
    return device == other.device && file.inode == other.file.inode;
  }
  auto operator<=>(const Version&) const = default;
};

}  // namespace pagelend

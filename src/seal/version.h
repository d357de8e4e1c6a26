#pragma once

// The one judge of which file and version this is, and of whether it has changed. A status can end
// trust, but never excuses a change: only content can. The agent uses what is inline.

#include <sys/stat.h>

#include <chrono>
#include <cstdint>

namespace pagelend {

class FileSystem;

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

/// Asks the file's server, once that has all that this machine has written. Throws
/// std::system_error.
Version present_version(int file);
/// The same, and false if it cannot tell. If the version is settled, all that has been read of the
/// file so far is then that version's content.
bool still_has(int file, const Version& version);

/// For so long after a version was first seen, a change may still leave it as it is.
std::chrono::nanoseconds time_to_settle(const FileSystem& system, const Version& version);
/// Returns once the file has that version, and any further change is sure to give it another. That
/// takes up to a tick of its ctime, and on a local disk the right to lease it. Otherwise it throws
/// std::runtime_error, whose message is a clause about the file.
void settle(int file, const Version& version, std::chrono::nanoseconds seen_for = {});
inline constexpr const char* kOpenForWriting = "it is open for writing";
/// A part of that, for a file system that shows every writer.
void require_no_writer(int file);

/// Nothing shows a program that has a server's file mapped there, and its store to a dirty page
/// moves no time. Linux cleans a page within 35 s.
inline constexpr std::chrono::nanoseconds kLongestWriteBack = std::chrono::minutes(1);
/// So such a file may still get other content under this version, unless this process has seen the
/// version for that long, or its ctime is a day old. The mtime counts for nothing, since its owner
/// can set it, and the server's clock need not agree with this machine's.
bool may_be_unfinished(const Version& version);

}  // namespace pagelend

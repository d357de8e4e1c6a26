#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>

#include "seal/seal.h"

namespace pagelend {
class FileDisk;
}

namespace pagelend::pager {

/// A file that a job has shown, and what the node needs in order to page it. Every method waits for
/// the file's server, and so does destruction, so they run as Errands.
struct OfferedFile {
  using Id = std::pair<dev_t, ino_t>;
  static constexpr const char* kHasWriter = "it is open for writing";

  /// Each of these throws an exception whose message is a clause about the file.
  void examine();
  void find_seal(uid_t user, uint64_t max_file_bytes);
  void take_lease(const FileDisk& disk);

  Id id() const { return {status.st_dev, status.st_ino}; }
  uint64_t bytes() const { return static_cast<uint64_t>(status.st_size); }

  Fd shown;
  /// Set by `examine`.
  std::string name;
  struct stat status{};
  /// Set by `take_lease`: the file opened anew with a read lease, once more for the disk, and once
  /// for the job, which could otherwise choose the signal that the lease sends to the daemon.
  Fd leased;
  Fd content;
  Fd for_job;
  bool has_true_ctime = false;
  std::optional<Seal> seal;
  /// The first such message, if any, and why it has no seal that counts.
  std::string why_not;
  std::string why_unsealed;
};

}  // namespace pagelend::pager

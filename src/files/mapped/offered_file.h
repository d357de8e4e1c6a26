#pragma once

#include <sys/stat.h>

#include <string>

#include "seal/seal.h"

namespace pagelend {
class FileDisk;
}

namespace pagelend::pager {

/// A file that a job has shown, and what the node needs in order to page it. Every method waits for
/// the file's server, and so does destruction, so they run in the BlockingPool.
struct OfferedFile {
  /// Without a lease, the same inode may have new content under a new seal.
  using Id = std::pair<dev_t, FileIdentity>;
  static constexpr const char* kHasWriter = kOpenForWriting;

  /// Each of these throws an exception whose message is a clause about the file.
  void examine();
  /// Leases it where a lease can be trusted. Elsewhere it must be an index.
  void secure(const FileDisk& disk);

  /// Whether its lease shows that it is as it was. It waits for no server.
  bool is_unchanged() const;
  /// How many it has open, once it has been prepared.
  size_t descriptors() const { return is_leased ? 2 : 1; }
  /// One of them.
  const Fd& any() const { return shown ? shown : for_job; }
  /// Why a job is ended that needs a page which has failed its check.
  std::string damage() const;
  Id id() const { return {status.st_dev, FileIdentity::of(status)}; }
  uint64_t bytes() const { return static_cast<uint64_t>(status.st_size); }

  /// The job's own descriptors. The second may be missing.
  Fd shown;
  Fd shown_seal;
  /// Set by `examine`.
  std::string name;
  struct stat status{};
  /// Set only for a file that may be an index.
  bool is_on_server = false;
  /// Set by `secure`: the file opened for the disk, and for the job, which could otherwise choose
  /// the signal that a lease sends to the daemon. Only the first has one. An index has only the
  /// second.
  bool is_leased = false;
  Fd content;
  Fd for_job;
  bool has_true_ctime = false;
  /// The first such message, if any, and why it has no seal that counts.
  std::string why_not;
  std::string why_unsealed;
};

}  // namespace pagelend::pager

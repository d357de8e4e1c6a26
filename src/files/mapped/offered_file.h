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
/// the file's server, and so does destruction, so they run in the BlockingPool.
struct OfferedFile {
  /// Without a lease, the same inode may have new content under a new seal.
  using Id = std::pair<dev_t, FileIdentity>;
  static constexpr const char* kHasWriter = "it is open for writing";

  /// Each of these throws an exception whose message is a clause about the file.
  void examine();
  void find_seal(Seal::Trust trust);
  /// Leases it where a lease can be trusted. Elsewhere it needs a seal.
  void secure(const FileDisk& disk);

  /// It waits for no server.
  void drop_leases();

  /// Whether it has changed since it was examined, or its server no longer knows it.
  bool has_changed() const;

  /// Whether its lease shows that it is as it was. It waits for no server.
  bool is_unchanged() const;
  /// How many it has open, once it has been prepared.
  size_t descriptors() const { return seal ? 3 : 2; }
  /// Why a job is ended that needs a page which has failed its check.
  std::string damage() const;
  Id id() const { return {status.st_dev, FileIdentity::of(status)}; }
  uint64_t bytes() const { return static_cast<uint64_t>(status.st_size); }

  /// The job's own descriptors. The second may be missing.
  Fd shown;
  Fd shown_seal;
  /// Set by `examine`.
  std::string name;
  struct stat status {};
  /// Set by `secure`: the file opened for the disk, and for the job, which could otherwise choose
  /// the signal that a lease sends to the daemon. Only the first has one.
  bool is_leased = false;
  Fd content;
  Fd for_job;
  /// Some of its pages have been read without the seal's check.
  bool has_damaged_seal = false;
  bool has_true_ctime = false;
  std::optional<Seal> seal;
  /// The first such message, if any, and why it has no seal that counts.
  std::string why_not;
  std::string why_unsealed;
};

}  // namespace pagelend::pager

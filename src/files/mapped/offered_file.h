#pragma once

#include <sys/stat.h>

#include <string>

#include "seal/seal.h"

namespace pagelend::pager {

/// Why a job is ended that needs a page which has failed its check.
std::string damage_of(std::string_view index);

/// A file that a job has shown, and what the node needs in order to page it. Every method waits for
/// the file's server, and so does destruction, so they run in the BlockingPool.
struct OfferedFile {
  /// The same inode may have new content under a new seal.
  using Id = std::pair<dev_t, FileIdentity>;

  /// Throws an exception whose message is a clause about the file.
  void examine();

  const Fd& any() const { return shown; }
  Id id() const { return {status.st_dev, FileIdentity::of(status)}; }
  uint64_t bytes() const { return static_cast<uint64_t>(status.st_size); }

  /// The job's own descriptors. The second may be missing.
  Fd shown;
  Fd shown_seal;
  /// Set by `examine`.
  std::string name;
  struct stat status{};
  /// The first such message, if any, and why it has no seal that counts.
  std::string why_not;
  std::string why_unsealed;
};

}  // namespace pagelend::pager

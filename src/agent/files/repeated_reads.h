#pragma once

// A round trip to a lender takes a hundred times as long as a read from the page cache. So a short
// range that a process keeps reading, as a database does, is read from the file itself. It must
// have the digest that it had when it was checked.

#include <atomic>

#include "abi/version.h"
#include "agent/files/digest.h"

namespace pagelend::agent {

/// What the process remembers of one range of an index. Ranges displace each other.
class RepeatedRead {
 public:
  static constexpr size_t kMaxBytes = 64 << 10;

  RepeatedRead(const Version& version, uint64_t offset, size_t bytes);

  /// Whether it has been checked twice. A second pass over a file still spares its server.
  bool is_frequent() const;
  bool matches(Digest digest) const;
  void was_checked(Digest digest) const;

 private:
  bool is_known() const;
  uint64_t entry_for(Digest digest) const;

  uint64_t name_;
  std::atomic<uint64_t>* place_;
  uint64_t entry_;
};

}  // namespace pagelend::agent

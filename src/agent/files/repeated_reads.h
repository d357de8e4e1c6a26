#pragma once

// A round trip to a lender takes a hundred times as long as a read from the page cache. So a short
// range that a process keeps reading, as a database does, is read from the file itself. It must
// have the digest of what the node gave for it.

#include <sys/stat.h>
#include <sys/uio.h>

#include <atomic>
#include <cstdint>
#include <span>

namespace pagelend::agent {

/// Of their first `bytes`. It finds accidents, and not forgeries.
uint64_t digest_of(std::span<const iovec> parts, size_t bytes);

/// What the process remembers of one range of an index. Ranges displace each other.
class RepeatedRead {
 public:
  static constexpr size_t kMaxBytes = 64 << 10;

  RepeatedRead(const struct stat& file, off_t offset, size_t bytes);

  /// Whether the node has given it twice. A second pass over a file still spares its server.
  bool is_frequent() const;
  bool matches(std::span<const iovec> parts) const;
  void came_from_node(std::span<const iovec> parts) const;

 private:
  bool is_known() const;
  uint64_t entry_for(std::span<const iovec> parts) const;

  size_t bytes_;
  uint64_t name_;
  std::atomic<uint64_t>* place_;
  uint64_t entry_;
};

}  // namespace pagelend::agent

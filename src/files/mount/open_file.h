#pragma once

#include <sys/stat.h>

#include "files/mount/node_streams.h"

namespace pagelend::mount {

/// A file that a program has open in the mount. It gives the content that `status` describes, or
/// EIO. Any thread may use it, and its members throw std::system_error.
class OpenFile {
 public:
  /// The seal may be missing.
  OpenFile(NodeStreams& node, Fd file, Fd seal, const struct stat& status);
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile();

  /// It goes by what this machine has cached of the source's status, as a read of that would.
  void require_unchanged() const;
  /// Gives the part of `buffer` that it has filled, from the cluster or else from the source.
  Bytes read(uint64_t offset, MutableBytes buffer);

 private:
  void require_same_content(const struct stat& now) const;
  /// Opens the file at the node, unless it has another handle than `forgotten`. Zero if it cannot.
  reads::Handle handle_after(reads::Handle forgotten);
  bool read_from_node(uint64_t offset, MutableBytes buffer);

  NodeStreams& node_;
  Fd file_;
  Fd seal_;
  struct stat status_;
  std::mutex opening_;
  reads::Handle handle_ = 0;
  bool is_refused_;
};

}  // namespace pagelend::mount

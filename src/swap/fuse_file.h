#pragma once

#include <optional>
#include <vector>

#include "os/fuse_connection.h"

namespace pagelend::swap {

/// A FUSE file system whose root is one file, and which is in no mount table, so that only the
/// holder of `root` can open it. It ends with the last descriptor of that file.
struct FuseMount {
  /// Throws std::system_error.
  FuseMount();

  Fd connection;
  Fd root;
};

/// Serves that file. It speaks the kernel's protocol itself, because it must not allocate memory to
/// take a request: the request may be the one that frees some.
class FuseFile {
 public:
  static constexpr size_t kMaxRequestBytes = size_t{128} << 10U;

  struct Request {
    enum class Kind : uint8_t { read, write, discard };
    Kind kind = Kind::read;
    uint64_t id = 0;
    uint64_t offset = 0;
    uint64_t bytes = 0;
    /// Of a write. It lasts until the next request is taken.
    Bytes data;
  };

  FuseFile(Fd connection, uint64_t file_bytes);

  /// It reports EPOLLERR once the file has been closed for good.
  int fd() const { return connection_.fd(); }

  /// Answers what is about the file itself, and gives the next request for its content, if any.
  std::optional<Request> take();
  /// Each request gets one of these. `data` is for a read.
  void succeed(const Request& request, Bytes data = {}) const;
  void fail(uint64_t id, int error) const { connection_.reply(id, error); }

 private:
  void describe(uint32_t opcode, uint64_t id) const;

  FuseConnection connection_;
  uint64_t file_bytes_;
  std::vector<std::byte> buffer_;
};

}  // namespace pagelend::swap

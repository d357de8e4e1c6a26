#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace pagelend {

/// What a file system judges a caller by.
struct Rights {
  uid_t user = 0;
  gid_t group = 0;
  std::vector<gid_t> groups;
  /// Those for files are among the first 32.
  uint32_t capabilities = 0;

  /// Of whoever has connected to this socket, without capabilities. Throws std::system_error.
  static Rights of_peer(int socket);
};

/// While it lasts, this thread has those rights to files, if the process may give them.
class AsUser {
 public:
  explicit AsUser(const Rights& rights);
  AsUser(const AsUser&) = delete;
  AsUser& operator=(const AsUser&) = delete;
  ~AsUser();

  /// If not, the thread has kept the process's rights.
  explicit operator bool() const { return has_them_; }

 private:
  Rights before_;
  bool has_them_;
};

}  // namespace pagelend

#include "files/mapped/offered_file.h"

#include <fcntl.h>

#include "seal/file_system.h"

namespace pagelend::pager {
namespace {

constexpr uint64_t kMaxFileBytes = uint64_t{4} << 40U;

void require(bool condition, const char* otherwise) {
  if (!condition) throw std::runtime_error(otherwise);
}

std::string path_of(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

}  // namespace

void OfferedFile::examine() {
  name = std::filesystem::read_symlink(path_of(shown));
  const int flags = fcntl(shown.get(), F_GETFL);
  const int access = flags & (O_ACCMODE | O_PATH);
  require(access != O_RDWR, kOpenForWriting);
  require(access == O_RDONLY, "it is not open for reading");
  status = settled_status(shown.get());
  require(S_ISREG(status.st_mode), "it is not a regular file");
  require(bytes() <= kMaxFileBytes, "it is over 4 TiB");
  // A memfd has writers that the node cannot see.
  require(status.st_nlink > 0 || fcntl(shown.get(), F_GET_SEALS) < 0, kOpenForWriting);
  // The files in /proc have no size, and what they show depends on who opened them.
  require(bytes() > 0, "it is empty");
}

std::string damage_of(std::string_view index) {
  return fmt::format(
      "a page of {} could not be read: the file has changed, or its disk failed or returned other "
      "bytes",
      index);
}

}  // namespace pagelend::pager

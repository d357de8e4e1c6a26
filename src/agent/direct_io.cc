#include "agent/direct_io.h"

#include <dirent.h>
#include <fcntl.h>

#include <charconv>
#include <cstring>

#include "agent/process.h"

namespace pagelend::agent {

long safe_file_flags(long flags) { return can_move_pages ? flags : flags & ~O_DIRECT; }

void make_inherited_files_safe() {
  if (can_move_pages) return;
  const long folder = sys(SYS_open, "/proc/self/fd", O_RDONLY | O_CLOEXEC);
  alignas(dirent64) char entries[2048] = {};
  for (long bytes = 0; (bytes = sys(SYS_getdents64, folder, entries, sizeof entries)) > 0;) {
    for (long at = 0; at < bytes;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(entries + at);
      at += entry.d_reclen;
      int fd = -1;
      std::from_chars(entry.d_name, entry.d_name + std::strlen(entry.d_name), fd);
      const long flags = sys(SYS_fcntl, fd, F_GETFL);
      if (!failed(flags) && (flags & O_DIRECT) != 0) sys(SYS_fcntl, fd, F_SETFL, flags & ~O_DIRECT);
    }
  }
  sys(SYS_close, folder);
}

}  // namespace pagelend::agent

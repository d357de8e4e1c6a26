#include "agent/direct_io.h"

#include <fcntl.h>

#include "agent/folder.h"
#include "agent/process.h"

namespace pagelend::agent {

long safe_file_flags(long flags) { return can_move_pages ? flags : flags & ~O_DIRECT; }

void make_inherited_files_safe() {
  if (can_move_pages) return;
  for_each_number("/proc/self/fd", [](long /*folder*/, const char* /*name*/, int fd) {
    const long flags = sys(SYS_fcntl, fd, F_GETFL);
    if (!failed(flags) && (flags & O_DIRECT) != 0) sys(SYS_fcntl, fd, F_SETFL, flags & ~O_DIRECT);
  });
}

}  // namespace pagelend::agent

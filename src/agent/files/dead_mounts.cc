#include "agent/files/dead_mounts.h"

#include <fcntl.h>

#include <cerrno>

#include "agent/attaching/link.h"
#include "agent/files/opened_files.h"
#include "agent/process.h"

namespace pagelend::agent {

void end_job_if_mount_is_dead(int fd) {
  if (process == nullptr || (errno != ENOTCONN && errno != ECONNABORTED)) return;
  if (struct stat file{}; look_at(fd, AT_STATX_DONT_SYNC, file) && S_ISREG(file.st_mode))
    end_job("it was reading a file in a mount whose server has gone: unmount, and mount again");
}

}  // namespace pagelend::agent

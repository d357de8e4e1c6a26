#include "agent/ring_census.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <string_view>

#include "agent/folder.h"
#include "agent/rings.h"

namespace pagelend::agent {
namespace {

constexpr std::string_view kRingName = "anon_inode:[io_uring]";

/// PROCMAP_QUERY, of Linux 6.11.
struct MappingQuery {
  static constexpr uint64_t kNextSharedFile = 0x08 | 0x10 | 0x20;

  uint64_t size = sizeof(MappingQuery);
  uint64_t flags = kNextSharedFile;
  uint64_t from = 0;
  Range range;
  uint64_t unused[3] = {};
  uint64_t inode = 0;
  uint32_t device[2] = {};
  uint32_t name_bytes = 0;
  uint32_t build_id_bytes = 0;
  char* name = nullptr;
  char* build_id = nullptr;
};
constexpr unsigned long kQueryIoctl = _IOWR('f', 17, MappingQuery);

// A ring that another thread is making is still disabled, and that thread may be waiting for us.
// The agent's thread has descriptors of its own, so it takes a copy.
bool has_open_one() {
  const long self = sys(SYS_pidfd_open, sys(SYS_getpid), 0);
  bool found = false;
  for_each_number("/proc/self/fd", [&](long folder, const char* entry, int fd) {
    char name[kRingName.size() + 1];
    struct stat file{};
    if (sys(SYS_readlinkat, folder, entry, name, sizeof name) != kRingName.size() ||
        std::string_view(name, kRingName.size()) != kRingName ||
        failed(sys(SYS_newfstatat, folder, entry, &file, 0)) || is_restricted(file.st_ino)) {
      return;
    }
    const long copy = sys(SYS_pidfd_getfd, self, fd, 0);
    found |= !restrict_ring(static_cast<int>(copy));
    sys(SYS_close, copy);
  });
  sys(SYS_close, self);
  return found;
}

// A ring that is registered with its thread needs no descriptor.
bool has_mapped_one() {
  const long maps = sys(SYS_open, "/proc/thread-self/maps", O_RDONLY | O_CLOEXEC);
  bool found = false;
  for (MappingQuery next; !found && sys(SYS_ioctl, maps, kQueryIoctl, &next) == 0;
       next = {.from = next.range.end}) {
    char name[kRingName.size() + 1];
    MappingQuery named{.from = next.range.start, .name_bytes = sizeof name, .name = name};
    found = sys(SYS_ioctl, maps, kQueryIoctl, &named) == 0 && name == kRingName &&
            !is_restricted(named.inode);
  }
  sys(SYS_close, maps);
  return found;
}

}  // namespace

// A ring that is made or closed during one look may seem unrestricted.
bool has_unrestricted_ring() {
  constexpr int kMaxLooks = 100;
  for (int looks = 0; looks < kMaxLooks; ++looks) {
    if (!has_open_one() && !has_mapped_one()) return false;
  }
  return true;
}

}  // namespace pagelend::agent

#include "agent/ring_census.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <string_view>

#include "agent/folder.h"
#include "agent/guards.h"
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

bool names_unrestricted_ring(long folder, const char* link) {
  char name[kRingName.size() + 1];
  struct stat file{};
  return sys(SYS_readlinkat, folder, link, name, sizeof name) == kRingName.size() &&
         std::string_view(name, kRingName.size()) == kRingName &&
         !failed(sys(SYS_newfstatat, folder, link, &file, 0)) && !is_restricted(file.st_ino);
}

// A ring that another thread is making is still disabled, and that thread may be waiting for us.
// The agent's thread has descriptors of its own, so it takes a copy.
bool has_open_one() {
  const long self = sys(SYS_pidfd_open, sys(SYS_getpid), 0);
  bool found = false;
  for_each_number("/proc/self/fd", [&](long folder, const char* entry, int fd) {
    if (!names_unrestricted_ring(folder, entry)) return;
    const long copy = take_descriptor(self, fd);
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

/// Counts the entries of a folder in /proc for which `test` likes the start of the file `suffix`.
template <class Test>
int count_entries(const char* path, const char* suffix, Test test) {
  int count = 0;
  for_each_number(path, [&](long folder, const char* entry, int /*number*/) {
    char name[32];
    stpcpy(stpcpy(name, entry), suffix);
    const long file = sys(SYS_openat, folder, name, O_RDONLY | O_CLOEXEC);
    char text[1024] = {};
    sys(SYS_read, file, text, sizeof text - 1);
    sys(SYS_close, file);
    count += test(std::string_view(text)) ? 1 : 0;
  });
  return count;
}

// A ring that the kernel polls needs neither a descriptor nor a system call, but has a thread.
bool has_unexplained_poller() {
  const int pollers = count_entries("/proc/self/task", "/comm", [](std::string_view name) {
    return name.starts_with("iou-sqp-");
  });
  return pollers > 0 && pollers > count_entries("/proc/self/fdinfo", "", [](std::string_view info) {
                          return info.find("SqThread:\t") != std::string_view::npos &&
                                 info.find("SqThread:\t-1") == std::string_view::npos;
                        });
}

}  // namespace

// A ring that is made or closed during one look may seem unrestricted, and a closed ring's poller
// stays for some milliseconds.
bool has_unrestricted_ring() {
  constexpr int kMaxLooks = 100;
  constexpr timespec kPause{.tv_nsec = 5'000'000};
  for (int looks = 0; looks < kMaxLooks; ++looks) {
    if (!has_open_one() && !has_mapped_one() && !has_unexplained_poller()) return false;
    sys(SYS_nanosleep, &kPause, nullptr);
  }
  return true;
}

bool is_unrestricted_ring(int fd) {
  char link[48] = "/proc/thread-self/fd/";
  std::to_chars(link + std::strlen(link), std::end(link) - 1, fd);
  return names_unrestricted_ring(AT_FDCWD, link);
}

}  // namespace pagelend::agent

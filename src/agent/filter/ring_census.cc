#include "agent/filter/ring_census.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <string_view>

#include "agent/base/folder.h"
#include "agent/filter/rings.h"

namespace pagelend::agent {
namespace {

constexpr std::string_view kRingName = "anon_inode:[io_uring]";

bool names_unrestricted_ring(long folder, const char* link) {
  char name[kRingName.size() + 1];
  struct stat file{};
  return sys(SYS_readlinkat, folder, link, name, sizeof name) == kRingName.size() &&
         std::string_view(name, kRingName.size()) == kRingName &&
         !failed(sys(SYS_newfstatat, folder, link, &file, 0)) && !is_restricted(file.st_ino);
}

}  // namespace

bool has_unrestricted_ring() {
  bool found = false;
  for_each_number("/proc/self/fd", [&](long folder, const char* entry, int /*fd*/) {
    found |= names_unrestricted_ring(folder, entry);
  });
  return found;
}

bool is_unrestricted_ring(int fd) {
  char link[48] = "/proc/thread-self/fd/";
  std::to_chars(link + std::strlen(link), std::end(link) - 1, fd);
  return names_unrestricted_ring(AT_FDCWD, link);
}

}  // namespace pagelend::agent

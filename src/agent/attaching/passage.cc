#include "agent/attaching/passage.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>

#include "abi/passage_socket.h"
#include "agent/attaching/link.h"
#include "agent/base/apart.h"
#include "agent/base/system.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

/// The passage lies just below this, where programs seldom choose a number of their own.
constexpr rlim_t kUsualDescriptorLimit = 1024;
/// Shells keep the very last numbers for themselves.
constexpr int kLeftToShells = 24;

struct Passage {
  /// The socket's descriptor is the next one.
  int agent = -1;
  /// These show whether the program has put other files in their places.
  ino_t inodes[2] = {};
  char path[32] = {};
};
constinit Passage passage;

struct stat status_of(long fd) {
  struct stat file{};
  sys(SYS_fstat, fd, &file);
  return file;
}

ino_t inode_of(int fd) { return status_of(fd).st_ino; }

void remember(int agent) {
  passage = {.agent = agent, .inodes = {inode_of(agent), inode_of(agent + 1)}};
  std::to_chars(std::ranges::copy(kPassagePrefix, passage.path).out, std::end(passage.path) - 1,
                agent);
}

bool is_whole() { return is_in_passage(passage.agent) && is_in_passage(passage.agent + 1); }

bool came_through_passage() { return std::string_view(agent_path()).starts_with(kPassagePrefix); }

// A container could open a descriptor of the installed file again for writing, past a read-only
// mount, and so change the agent of every job on the machine. The copy stays empty if the
// limit of file sizes has no room for it, since that would end the process.
long sealed_copy_of_agent() {
  const long file = sys(SYS_open, agent_path(), O_RDONLY | O_CLOEXEC);
  // The node knows the agent's code by the end of this name.
  const long copy =
      sys(SYS_memfd_create, "copy/" PAGELEND_AGENT_FILE, MFD_CLOEXEC | MFD_ALLOW_SEALING);
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  sys(SYS_getrlimit, RLIMIT_FSIZE, &limit);
  long sent = 0;
  if (static_cast<rlim_t>(status_of(file).st_size) < limit.rlim_cur) {
    do {
      sent = sys(SYS_sendfile, copy, file, 0, INT32_MAX);
    } while (sent > 0 || sent == -EINTR);
  }
  sys(SYS_close, file);
  constexpr int kSeals = F_SEAL_WRITE | F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL;
  if (sent == 0 && sys(SYS_fcntl, copy, F_ADD_SEALS, kSeals) == 0) return copy;
  sys(SYS_close, copy);
  return -1;
}

long open_passage_socket() {
  sockaddr_un address = node_address();
  stpcpy(std::strrchr(address.sun_path, '/') + 1, job::kPassageSocketName);
  return sys(SYS_open, address.sun_path, O_PATH | O_CLOEXEC);
}

// Copies both to free neighbouring numbers, and gives the first of those, or -1.
int place(long agent, long socket) {
  rlimit limit{};
  sys(SYS_getrlimit, RLIMIT_NOFILE, &limit);
  const int highest = static_cast<int>(std::min(limit.rlim_cur, kUsualDescriptorLimit));
  for (int wanted = highest - kLeftToShells; wanted > STDERR_FILENO; --wanted) {
    const long first = sys(SYS_fcntl, agent, F_DUPFD, wanted);
    const long second = sys(SYS_fcntl, socket, F_DUPFD, wanted);
    if (!failed(first) && second == first + 1) return static_cast<int>(first);
    sys(SYS_close, first);
    sys(SYS_close, second);
  }
  return -1;
}

// posix_spawn closes descriptors past every hook. It changes no memory, which that child shares.
void take_from_parent(int fd, int flags) {
  char path[48] = "/proc/";
  char* number = stpcpy(std::to_chars(&path[6], &path[20], sys(SYS_getppid)).ptr, "/fd/");
  std::to_chars(number, std::end(path) - 1, fd);
  struct stat file{};
  if (!failed(sys(SYS_fcntl, fd, F_GETFD)) ||
      failed(sys(SYS_newfstatat, AT_FDCWD, path, &file, 0)) ||
      file.st_ino != passage.inodes[fd - passage.agent]) {
    return;
  }
  const long found = sys(SYS_open, path, flags | O_CLOEXEC);
  if (failed(found) || found == fd) return;
  if (const long copy = sys(SYS_fcntl, found, F_DUPFD, fd); copy != fd) sys(SYS_close, copy);
  sys(SYS_close, found);
}

}  // namespace

void adopt_passage() {
  if (!came_through_passage()) return;
  const std::string_view number = agent_path() + kPassagePrefix.size();
  int agent = -1;
  std::from_chars(number.begin(), number.end(), agent);
  remember(agent);
}

void open_passage() {
  if (!membership.has_job() || came_through_passage() || is_whole()) return;
  // A descriptor enters a table only at its lowest free number, on which another thread may count.
  // Such a process goes on as one whose passage has been closed.
  if (may_share_descriptors()) {
    if (!has_passage()) passage.agent = kUsualDescriptorLimit - kLeftToShells;
    return;
  }
  const long agent = sealed_copy_of_agent();
  const long socket = open_passage_socket();
  if (!failed(agent) && !failed(socket)) {
    if (const int first = place(agent, socket); first >= 0) remember(first);
  }
  sys(SYS_close, agent);
  sys(SYS_close, socket);
}

bool has_passage() { return passage.agent >= 0; }

int passage_to_node() { return is_in_passage(passage.agent + 1) ? passage.agent + 1 : -1; }

const char* preloadable_agent() {
  if (!has_passage()) return agent_path();
  const auto is_readable = [](const char* path) { return sys(SYS_access, path, R_OK) == 0; };
  if (!is_whole() && !may_share_descriptors()) {
    take_from_parent(passage.agent, O_RDONLY);
    take_from_parent(passage.agent + 1, O_PATH);
  }
  if (is_whole() && status_of(passage.agent).st_size > 0 && is_readable(passage.path)) {
    for (const int fd : {passage.agent, passage.agent + 1}) sys(SYS_fcntl, fd, F_SETFD, 0);
    return passage.path;
  }
  return !came_through_passage() && is_readable(agent_path()) ? agent_path() : nullptr;
}

bool is_in_passage(int fd) {
  if (!has_passage() || fd < passage.agent || fd > passage.agent + 1) return false;
  const ino_t inode = passage.inodes[fd - passage.agent];
  return inode != 0 && inode_of(fd) == inode;
}

long on_close(int fd) { return is_in_passage(fd) ? 0 : sys(SYS_close, fd); }

long on_close_range(unsigned first, unsigned last, unsigned flags) {
  const auto kept = static_cast<unsigned>(passage.agent);
  if (first > last || last < kept || first > kept + 1 || !is_whole()) {
    return sys(SYS_close_range, first, last, flags);
  }
  const long below = first < kept ? sys(SYS_close_range, first, kept - 1, flags) : 0;
  return failed(below) || last <= kept + 1 ? below : sys(SYS_close_range, kept + 2, last, flags);
}

}  // namespace pagelend::agent

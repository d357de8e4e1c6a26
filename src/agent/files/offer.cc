#include "agent/files/offer.h"

#include <fcntl.h>

#include <charconv>
#include <utility>

#include "abi/seal_suffix.h"
#include "agent/base/proc_file.h"
#include "agent/files/named_indexes.h"
#include "agent/files/opened_files.h"
#include "agent/hooks/grant.h"

namespace pagelend::agent {
namespace {

constexpr int kForReading = O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY;

/// The session guards it. A thread's stack may be small.
SealPath seal_path;

// Closing any descriptor of a file ends the process's record locks on it. So the agent opens no
// file anew once the program has asked for such a lock, and the first one waits for that close.
std::atomic<bool> takes_record_locks;
/// Counts LocksKeptOut, below the id of the process that has them.
std::atomic<long> openers;
constexpr long kMostOpeners = 1L << 32U;

long own_openers(long all) {
  return all / kMostOpeners == sys(SYS_getpid) ? all % kMostOpeners : 0;
}

// With a fingerprint, the node gives the opened content or none, whichever file it finds.
bool may_offer(int fd, const job::OfferedPart& part) {
  static bool has_noted = false;
  if (part.fingerprint != decltype(part.fingerprint){} || is_still_named(fd)) return true;
  if (!std::exchange(has_noted, true))
    note("a file could not be paged: its server may have replaced it since it was opened");
  return false;
}

/// Gives what `use` does for the path of the file's seal.
template <class Use>
long at_seal(int fd, SealPath& room, Use use) {
  char* path = room.data();
  const long length = sys(SYS_readlink, name_in_proc(fd).data(), path, PATH_MAX);
  if (failed(length) || path[0] != '/') return -ENOENT;
  char* name = static_cast<char*>(memrchr(path, '/', length)) + 1;
  std::memmove(name + 1, name, path + length - name);
  *name = '.';
  stpcpy(path + length + 1, kSealSuffix);
  const long result = use(path);
  constexpr std::string_view kRemoved = " (deleted)";
  if (result != -ENOENT || !std::string_view(path, length + 1).ends_with(kRemoved)) return result;
  stpcpy(path + length + 1 - kRemoved.size(), kSealSuffix);
  return use(path);
}

// The node may be able to search a folder that this process cannot.
bool has_name_or_seal(int fd, SealPath& room) {
  if (is_named_index(fd)) return true;
  const long result = at_seal(fd, room, [](const char* path) {
    struct stat seal{};
    return sys(SYS_newfstatat, AT_FDCWD, path, &seal, AT_SYMLINK_NOFOLLOW);
  });
  return result == 0 || result == -EACCES;
}

}  // namespace

std::array<char, 40> name_in_proc(int fd) {
  std::array<char, 40> name{"/proc/thread-self/fd/"};
  std::to_chars(name.data() + std::strlen(name.data()), name.data() + name.size(), fd);
  return name;
}

long open_seal(int fd, SealPath& room) {
  return at_seal(fd, room,
                 [](const char* path) { return sys(SYS_open, path, kForReading | O_NOFOLLOW); });
}

[[gnu::noinline]] bool is_named_or_sealed(int fd) {
  SealPath room;
  return has_name_or_seal(fd, room);
}

bool is_named_or_sealed(const Session& /*session*/, int fd) {
  return may_open_files() && has_name_or_seal(fd, seal_path);
}

void end_job_about(int fd, std::string_view why) {
  char text[512];
  const long length = sys(SYS_readlink, name_in_proc(fd).data(), text, sizeof text - why.size());
  char* end = failed(length) ? stpcpy(text, "an index") : text + length;
  end_job({text, std::ranges::copy(why, end).out});
}

// Asking a server's lock manager can take minutes, and this machine's own locks are enough.
bool is_locked(int fd) {
  if (struct stat file{}; look_at(fd, AT_STATX_DONT_SYNC, file) && may_have_server(file.st_dev)) {
    std::array<char, 24> inode{":"};
    *std::to_chars(&inode[1], &inode[22], file.st_ino).ptr = ' ';
    bool is_listed = false;
    for_each_line("/proc/locks", [&](std::string_view line) {
      is_listed = line.find(" POSIX ") != std::string_view::npos &&
                  line.find(inode.data()) != std::string_view::npos;
      return !is_listed;
    });
    return is_listed;
  }
  struct flock lock{.l_type = F_WRLCK};
  return !failed(sys(SYS_fcntl, fd, F_OFD_GETLK, &lock)) && lock.l_type != F_UNLCK;
}

void before_record_lock() {
  constexpr timespec kPause{.tv_nsec = 100'000};
  takes_record_locks = true;
  while (openers % kMostOpeners != 0 && own_openers(openers) != 0) {
    sys(SYS_nanosleep, &kPause, nullptr);
  }
}

LocksKeptOut::LocksKeptOut() : counts_(!borrows_memory()) {
  const long none = sys(SYS_getpid) * kMostOpeners;
  for (long seen = openers;
       counts_ && !openers.compare_exchange_weak(seen, none + own_openers(seen) + 1);) {
  }
}

LocksKeptOut::~LocksKeptOut() { openers -= counts_ ? 1 : 0; }
bool LocksKeptOut::may_close_twin_of(int fd) { return !takes_record_locks && !is_locked(fd); }

Link::Received offer(const Session& session, size_t unpaid_bytes, job::OfferedPart part, int fd) {
  constexpr Link::Received kNoIndex{
      .message = {.kind = job::Kind::accepted,
                  .number = static_cast<uint64_t>(job::Mapping::unpaid)}};
  if (!may_offer(fd, part)) return kNoIndex;
  const job::Message message{.kind = job::Kind::offer_file,
                             .process = session.attach() ? process->number : 0,
                             .number = unpaid_bytes | (is_named_index(fd) ? job::kNamedIndex : 0)};
  const Link::Received answer = ask_node([&](const Link& link) {
    const long seal = open_seal(fd, seal_path);
    if (!failed(seal)) {
      link.send({.kind = job::Kind::offer_seal, .process = message.process},
                static_cast<int>(seal));
      sys(SYS_close, seal);
    }
    link.send(message, fd, {reinterpret_cast<const char*>(&part), sizeof part});
    return link.receive();
  });
  // The file may have been replaced while the node looked.
  if (answer.message.kind != job::Kind::accepted || may_offer(fd, part)) return answer;
  if (answer.fd >= 0) sys(SYS_close, answer.fd);
  return kNoIndex;
}

}  // namespace pagelend::agent

#include "agent/files/offer.h"

#include <fcntl.h>

#include <charconv>
#include <optional>
#include <utility>

#include "agent/files/named_indexes.h"
#include "agent/files/opened_files.h"
#include "seal/suffix.h"

namespace pagelend::agent {
namespace {

constexpr int kForReading = O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY;

/// The session guards it. A thread's stack may be small.
SealPath seal_path;

// Closing any descriptor of a file ends the process's record locks on it. So the agent opens no
// file anew once the program has asked for such a lock, and the first one waits for that close.
std::atomic<bool> takes_record_locks;
std::atomic<long> process_that_opens_anew;

bool may_offer(int fd) {
  static bool has_noted = false;
  if (is_still_named(fd)) return true;
  if (!std::exchange(has_noted, true))
    note("a file could not be paged: its server may have replaced it since it was opened");
  return false;
}

}  // namespace

std::array<char, 40> name_in_proc(int fd) {
  std::array<char, 40> name{"/proc/thread-self/fd/"};
  std::to_chars(name.data() + std::strlen(name.data()), name.data() + name.size(), fd);
  return name;
}

long open_seal(int fd, SealPath& room) {
  char* path = room.data();
  const long length = sys(SYS_readlink, name_in_proc(fd).data(), path, PATH_MAX);
  if (failed(length) || path[0] != '/') return -ENOENT;
  char* name = static_cast<char*>(memrchr(path, '/', length)) + 1;
  std::memmove(name + 1, name, path + length - name);
  *name = '.';
  stpcpy(path + length + 1, kSealSuffix);
  return sys(SYS_open, path, kForReading | O_NOFOLLOW);
}

bool is_locked(int fd) {
  struct flock lock{.l_type = F_WRLCK};
  return !failed(sys(SYS_fcntl, fd, F_OFD_GETLK, &lock)) && lock.l_type != F_UNLCK;
}

void before_record_lock() {
  constexpr timespec kPause{.tv_nsec = 100'000};
  takes_record_locks = true;
  while (process_that_opens_anew != 0 && process_that_opens_anew == sys(SYS_getpid)) {
    sys(SYS_nanosleep, &kPause, nullptr);
  }
}

LocksKeptOut::LocksKeptOut() : before_(process_that_opens_anew.exchange(sys(SYS_getpid))) {}
LocksKeptOut::~LocksKeptOut() { process_that_opens_anew = before_; }
bool LocksKeptOut::may_close_twin_of(int fd) { return !takes_record_locks && !is_locked(fd); }

Link::Received offer(const Session& session, job::Message message, int fd, bool takes_nodes_fd) {
  if (!session.attach() || !may_offer(fd)) return {};
  const std::array in_proc = name_in_proc(fd);
  message.process = process->number;
  const bool is_named = is_named_index(fd);
  if (is_named) message.number |= job::kNamedIndex;
  const Link::Received answer = ask_node([&](const Link& link) {
    long own = -1;
    std::optional<LocksKeptOut> no_locks;
    const long seal = open_seal(fd, seal_path);
    if (!failed(seal)) {
      link.send({.kind = job::Kind::offer_seal, .process = message.process},
                static_cast<int>(seal));
      sys(SYS_close, seal);
    }
    if (!failed(seal) || is_named) {
      // The node may keep what it gets, and the program's own descriptor would keep its flock.
      const bool only_reads = (sys(SYS_fcntl, fd, F_GETFL) & O_ACCMODE) == O_RDONLY;
      no_locks.emplace();
      if (only_reads && LocksKeptOut::may_close_twin_of(fd))
        own = sys(SYS_open, in_proc.data(), kForReading);
    }
    link.send(message, failed(own) ? fd : static_cast<int>(own));
    if (!failed(own)) sys(SYS_close, own);
    no_locks.reset();
    return link.receive(takes_nodes_fd);
  });
  // The file may have been replaced while the node looked.
  if (answer.message.kind != job::Kind::accepted || may_offer(fd)) return answer;
  if (answer.fd >= 0) sys(SYS_close, answer.fd);
  return {};
}

}  // namespace pagelend::agent

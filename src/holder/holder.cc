#include "holder/holder.h"

#include <fcntl.h>
#include <linux/close_range.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <csignal>
#include <set>

#include "admin/unix_socket.h"
#include "core/kept/estate.h"
#include "holder/handover.h"
#include "holder/mapped_memory.h"

namespace pagelend::holder {
namespace {

/// A daemon reads the descriptors as fast as they come.
constexpr long kSendSeconds = 10;

Fd make_file(const char* name) { return Fd(must(memfd_create(name, MFD_CLOEXEC), "memfd_create")); }

Fd open_process(pid_t pid) {
  return Fd(must(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)), "pidfd_open"));
}

ino_t inode_of(const std::filesystem::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

void await_input(int fd) {
  pollfd ready{.fd = fd, .events = POLLIN};
  while (poll(&ready, 1, -1) != 1) {
  }
}

// The signal's own action ends the process, wherever it may be waiting.
void exit_in(Duration time) {
  const itimerval timer{.it_value = {.tv_sec = time / 1s, .tv_usec = time % 1s / 1us}};
  sigset_t alarm;
  sigemptyset(&alarm);
  sigaddset(&alarm, SIGALRM);
  (void)std::signal(SIGALRM, SIG_DFL);
  sigprocmask(SIG_UNBLOCK, &alarm, nullptr);
  setitimer(ITIMER_REAL, &timer, nullptr);
}

// A forked child's may have been read a moment ago, and have no record yet.
std::set<int> all_userfaultfds() {
  std::set<int> found;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
    if (read_symlink(entry.path(), ignored) != "anon_inode:[userfaultfd]") continue;
    found.insert(std::stoi(entry.path().filename()));
  }
  return found;
}

/// Both are empty if there are no jobs.
struct Held {
  std::set<int> descriptors;
  std::vector<pollfd> keepers;
};

Held find_jobs(int records_file) {
  const MappedMemory records(records_file);
  const kept::Estate estate(records.bytes(), {}, {});
  Held held;
  for (const auto& job : estate.root().all<kept::Job>())
    held.keepers.push_back({job->descriptors[0], POLLRDHUP});
  if (held.keepers.empty()) return {};
  held.descriptors = estate.named_descriptors();
  held.descriptors.merge(all_userfaultfds());
  std::erase_if(held.descriptors, [](int fd) { return fcntl(fd, F_GETFD) < 0; });
  return held;
}

/// False if all jobs have ended first, as they do when the machine shuts down.
bool await_daemon(int listener, std::vector<pollfd> ready) {
  ready.push_back({listener, POLLIN});
  while (ready.size() > 1) {
    if (poll(ready.data(), ready.size(), -1) <= 0) continue;
    if (ready.back().revents != 0) return true;
    std::erase_if(ready, [](const pollfd& keeper) { return keeper.revents != 0; });
  }
  return false;
}

void close_all_but(const std::set<int>& kept) {
  unsigned first = 0;
  for (const int fd : kept) {
    if (std::cmp_less(first, fd)) close_range(first, static_cast<unsigned>(fd) - 1, 0);
    first = static_cast<unsigned>(fd) + 1;
  }
  close_range(first, ~0U, 0);
}

}  // namespace

Holder::Holder(const std::filesystem::path& run_dir, int run_lock, Duration wait)
    : path_(run_dir / kSocketName),
      first_path_(path_.native() + ".new"),
      records_(make_file("pagelend-records")),
      frames_(make_file("pagelend-frames")),
      listener_(listen_unix(first_path_, 0600, SOCK_SEQPACKET)),
      inode_(inode_of(first_path_)) {
  // It must stay open, since closing it here would close it for the holder.
  const int self = open_process(getpid()).release();
  const auto pid = static_cast<pid_t>(
      must(syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0), "cannot start a process"));
  if (pid == 0) hold(self, run_lock, wait);
  process_ = open_process(pid);
}

Holder::~Holder() {
  if (is_in_office()) unlink(path_.c_str());
  unlink(first_path_.c_str());
  syscall(SYS_pidfd_send_signal, process_.get(), SIGKILL, nullptr, 0);
  siginfo_t ignored{};
  waitid(P_PIDFD, static_cast<id_t>(process_.get()), &ignored, WEXITED);
}

void Holder::take_office() const { rename(first_path_, path_); }

bool Holder::is_in_office() const { return inode_of(path_) == inode_; }

// Whoever ends the daemon by its name or its process group must miss this process.
void Holder::hold(int daemon, int run_lock, Duration wait) const try {
  setsid();
  prctl(PR_SET_NAME, "page-holder");
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, nullptr);
  await_input(daemon);
  exit_in(wait);

  auto [held, keepers] = is_in_office() ? find_jobs(records_.get()) : Held();
  const std::vector<int> descriptors(held.begin(), held.end());
  // The lock goes last, so that the next daemon finds the node's port free.
  held.insert({records_.get(), frames_.get(), listener_.get(), run_lock});
  close_all_but(held);
  close(run_lock);

  while (is_in_office() && await_daemon(listener_.get(), keepers)) {
    const Fd next(accept(listener_.get(), nullptr, nullptr));
    if (next && peer_of(next.get()).uid == geteuid()) hand_over(next.get(), descriptors);
  }
  _exit(0);
} catch (const std::exception&) {
  _exit(1);
}

// The daemon closes the connection when it has taken over, or dies.
void Holder::hand_over(int socket, std::span<const int> descriptors) const {
  wait_up_to(socket, kSendSeconds);
  if (!send_descriptors(socket, std::array{records_.get(), frames_.get()})) return;
  for (size_t count = 1; count > 0; descriptors = descriptors.subspan(count)) {
    count = std::min(descriptors.size(), Handover::kMaxDescriptors);
    if (!send_descriptors(socket, descriptors.first(count))) return;
  }
  await_input(socket);
}

}  // namespace pagelend::holder

#include "restart/holder.h"

#include <fcntl.h>
#include <malloc.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <set>

#include "core/kept/estate.h"
#include "heap/limits/changed_cgroups.h"
#include "heap/linux/marked_processes.h"
#include "jobs/kept_job.h"
#include "os/processes.h"
#include "os/thread_names.h"
#include "os/unix_socket.h"
#include "restart/closing.h"
#include "restart/daemon_end.h"
#include "restart/handover.h"
#include "restart/mapped_memory.h"
#include "restart/orphans.h"

namespace pagelend::holder {
namespace {

/// A daemon reads the descriptors as fast as they come.
constexpr long kSendSeconds = 10;
constexpr unsigned kStartSeconds = 5;

Fd make_file(const char* name) { return Fd(must(memfd_create(name, MFD_CLOEXEC), "memfd_create")); }

Fd make_event() { return Fd(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")); }

ino_t inode_of(const std::filesystem::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

// Another of the daemon's threads may have had one of the C library's locks when this process was
// cloned. So it takes now those that it will need. If it hangs, the daemon replaces it, and
// the alarm is for when that has died.
void leave_daemon_behind() {
  sigset_t blocked;
  sigfillset(&blocked);
  sigdelset(&blocked, SIGALRM);
  sigprocmask(SIG_SETMASK, &blocked, nullptr);
  (void)std::signal(SIGALRM, SIG_DFL);
  alarm(kStartSeconds);
  unmap_shared_memory();
  mallinfo2();
  // A failed attempt takes the locks too, and a holder can do without threads.
  pthread_t thread{};
  if (pthread_create(&thread, nullptr, [](void* none) { return none; }, nullptr) == 0)
    pthread_join(thread, nullptr);
  alarm(0);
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

/// All are empty if there are no jobs.
struct Held {
  std::set<int> descriptors;
  std::vector<pager::KeptJob> all;
  Orphans orphans;
};

Held find_jobs(int records_file) {
  const MappedMemory records(records_file);
  const kept::Estate estate(records.bytes(), {}, {});
  Held held;
  for (const auto& job : estate.root().all<kept::Job>()) held.all.emplace_back(job);
  if (held.all.empty()) return {};
  held.orphans = Orphans(estate);
  for (const auto& [descriptor, owners] : estate.named_descriptors())
    held.descriptors.insert(descriptor);
  held.descriptors.merge(all_userfaultfds());
  std::erase_if(held.descriptors, [](int fd) { return fcntl(fd, F_GETFD) < 0; });
  return held;
}

// Nobody else may be left to end it.
void end_if_abandoned(const pager::KeptJob& job) {
  pollfd gone{job.keeper, POLLRDHUP};
  ucred keeper{};
  socklen_t bytes = sizeof keeper;
  if (poll(&gone, 1, 0) == 1 &&
      getsockopt(job.keeper, SOL_SOCKET, SO_PEERCRED, &keeper, &bytes) == 0)
    pager::kill_all_marked(job.token, keeper.uid);
}

void give_up(const Held& jobs) {
  for (const pager::KeptJob& job : jobs.all) {
    end_if_abandoned(job);
    job.release_if_finished();
    job.end();
  }
}

// A limit can come down only when the jobs' memory has been freed.
void restore_cgroups(const std::filesystem::path& run_dir) {
  constexpr int kMostSeconds = 10;
  const pager::ChangedCgroups changed(run_dir);
  for (int waited = 0; !changed.restore_all_but({}) && waited < kMostSeconds; ++waited) sleep(1);
}

/// False if the time is up, or all jobs have ended, as they do when the machine shuts down.
bool await_daemon(int listener, const Held& jobs, Time deadline) {
  std::vector<pollfd> ready;
  ready.reserve(jobs.all.size() + 1);
  for (const pager::KeptJob& job : jobs.all) ready.push_back({job.keeper, POLLRDHUP});
  ready.push_back({listener, POLLIN});
  while (ready.size() > 1 && Time::clock::now() < deadline) {
    const Duration time = std::clamp<Duration>(deadline - Time::clock::now(), 1ms, 1h);
    if (poll(ready.data(), ready.size(), static_cast<int>(time / 1ms)) <= 0) continue;
    if (ready.back().revents != 0) return true;
    for (const pager::KeptJob& job : jobs.all) {
      const auto keeper = std::ranges::find(ready, job.keeper, &pollfd::fd);
      if (keeper != ready.end() && keeper->revents != 0) end_if_abandoned(job);
    }
    std::erase_if(ready, [](const pollfd& keeper) { return keeper.revents != 0; });
  }
  return false;
}

}  // namespace

Holder::Holder(const std::filesystem::path& run_dir, int run_lock, Duration wait)
    : path_(run_dir / kSocketName),
      first_path_(path_.native() + ".new"),
      records_(make_file("pagelend-records")),
      frames_(make_file("pagelend-frames")),
      listener_(listen_unix(first_path_, 0600, SOCK_SEQPACKET)),
      inode_(inode_of(first_path_)),
      run_lock_(run_lock),
      wait_(wait),
      daemon_(open_process(getpid())),
      ready_(make_event()) {
  // Before Linux 5.3 the node only lends and serves mounts, and so has nothing to hold.
  if (!daemon_ && errno == ENOSYS) return;
  must(daemon_.get(), "pidfd_open");
  start();
}

Holder::~Holder() {
  if (is_in_office()) unlink(path_.c_str());
  unlink(first_path_.c_str());
  reap();
}

void Holder::reap() {
  if (!process_) return;
  syscall(SYS_pidfd_send_signal, process_.get(), SIGKILL, nullptr, 0);
  siginfo_t ignored{};
  waitid(P_PIDFD, static_cast<id_t>(process_.get()), &ignored, WEXITED);
  process_ = {};
}

void Holder::start() {
  reap();
  eventfd_t earlier = 0;
  eventfd_read(ready_.get(), &earlier);
  const pid_t daemon = getpid();
  int process = -1;
  const long pid = syscall(SYS_clone, CLONE_FILES | CLONE_PIDFD | SIGCHLD, 0, &process, 0, 0);
  if (must(pid, "cannot start a process") == 0) live(daemon);
  process_ = Fd(process);
  pid_ = static_cast<pid_t>(pid);
}

bool Holder::is_ready() const {
  pollfd ready{.fd = ready_.get(), .events = POLLIN};
  return process_ && !has_exited(process_.get()) && poll(&ready, 1, 0) == 1;
}

// Until it is ready, it has nothing else to sleep for but its second thread.
bool Holder::is_stuck() const {
  const ProcessStat stat = stat_of(pid_);
  return stat.state == 'S' && stat.threads == 1 && !is_ready();
}

void Holder::take_office() const { rename(first_path_, path_); }

bool Holder::is_in_office() const { return inode_of(path_) == inode_; }

// Whoever ends the daemon by its name or its process group must miss this process.
void Holder::live(pid_t daemon) const try {
  setsid();
  prctl(PR_SET_NAME, kHolderName);
  leave_daemon_behind();
  eventfd_write(ready_.get(), 1);
  hold(daemon);
  _exit(0);
} catch (const std::exception&) {
  _exit(1);
}

void Holder::hold(pid_t daemon) const {
  await_main_threads_end(daemon, daemon_.get());
  const Time deadline = Time::clock::now() + wait_;
  const bool has_stopped = await_last_write(daemon, daemon_.get(), deadline);
  // The table may be full.
  close(daemon_.get());

  Held jobs = is_in_office() ? find_jobs(records_.get()) : Held();
  auto& [held, all, orphans] = jobs;
  // The locks stay with the daemon's threads, so no other daemon can have the jobs.
  if (!has_stopped) {
    give_up(jobs);
    return restore_cgroups(path_.parent_path());
  }
  const std::vector<int> descriptors(held.begin(), held.end());
  // The lock goes last, so that the next daemon finds the node's port free.
  held.insert({records_.get(), frames_.get(), listener_.get(), run_lock_});
  close_all_but(held);
  close(run_lock_);

  while (is_in_office() && await_daemon(listener_.get(), jobs, deadline)) {
    const Fd next(accept(listener_.get(), nullptr, nullptr));
    if (!next || peer_of(next.get()).uid != geteuid() || !hand_over(next.get(), descriptors))
      continue;
    // The daemon closes the connection when it has taken over, or dies.
    for (pollfd closed{next.get(), POLLIN}; poll(&closed, 1, -1) != 1;) {
    }
  }
  const bool is_last = is_in_office();
  if (is_last) give_up(jobs);
  const std::set<int> userfaultfds = is_last ? all_userfaultfds() : std::set<int>();
  // A thread that hangs would keep the table open.
  close_all_but(userfaultfds);
  orphans.end(userfaultfds);
  if (is_in_office()) restore_cgroups(path_.parent_path());
}

bool Holder::hand_over(int socket, std::span<const int> descriptors) const {
  wait_up_to(socket, kSendSeconds);
  if (!send_descriptors(socket, std::array{records_.get(), frames_.get()})) return false;
  for (size_t count = 1; count > 0; descriptors = descriptors.subspan(count)) {
    count = std::min(descriptors.size(), Handover::kMaxDescriptors);
    if (!send_descriptors(socket, descriptors.first(count))) return false;
  }
  return true;
}

}  // namespace pagelend::holder

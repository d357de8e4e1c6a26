#include "files/mount/server.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "files/mount/covered.h"
#include "files/mount/failed_jobs.h"
#include "files/mount/folder_view.h"
#include "os/descriptor_limit.h"
#include "os/notice.h"
#include "os/processes.h"

namespace pagelend::mount {
namespace {

constexpr timespec kLookInterval{.tv_nsec = 250'000'000};
/// A standby inherits these. The pipe is that of os/notice.h. An exiting process lets go of its
/// higher descriptors first, so the pipe ends before the kernel fails any request.
constexpr int kLedgerFd = STDERR_FILENO + 1;
constexpr int kPipeFd = kLedgerFd + 1;
constexpr int kPipeWriterFd = kPipeFd + 1;
/// After a standby could not be started.
constexpr Duration kPause = 100ms;

/// A thread for each request in hand, and one more, so that one which hangs holds up no other.
class Threads {
 public:
  Threads(const FuseConnection& kernel, Ledger& ledger, FolderView& view)
      : kernel_(kernel), ledger_(ledger), view_(view) {
    for (uint32_t left = ledger_.used_desks + 1; left > 0; --left) add();
  }

 private:
  void add() try {
    const std::scoped_lock lock(adding_);
    if (count_ == ledger_.desks.size()) return;
    ledger_.used_desks = std::max(ledger_.used_desks.load(), count_ + 1);
    std::thread(&Threads::work, this, std::ref(ledger_.desks.at(count_))).detach();
    ++count_;
    ++idle_;
  } catch (const std::system_error&) {
    return;  // The next request tries again.
  }

  [[noreturn]] void work(Ledger::Desk& desk) {
    // If a killed thread had to fault, the kernel would fail the request that it is taking.
    mlock(&desk, sizeof desk);
    for (;; desk.header.len = 0) {
      if (desk.header.len == 0 && read(kernel_.fd(), &desk, sizeof desk) < 0) {
        if (errno == EINTR || errno == ENOENT) continue;
        _exit(0);
      }
      if (--idle_ <= 0) add();
      view_.answer(FuseRequest(std::as_bytes(std::span(&desk, 1))));
      ++idle_;
    }
  }

  const FuseConnection& kernel_;
  Ledger& ledger_;
  FolderView& view_;
  std::mutex adding_;
  uint32_t count_ = 0;
  std::atomic<int> idle_ = 0;
};

// The signal comes when the server's first thread ends. The source may keep its others.
void stand_by(const FuseConnection& kernel, const Ledger& ledger) {
  const pid_t server = ledger.server;
  sigset_t died;
  sigemptyset(&died);
  sigaddset(&died, SIGUSR1);
  sigprocmask(SIG_BLOCK, &died, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  closefrom(kPipeWriterFd + 1);
  while (getppid() == server && !stat_of_thread(server).is_exiting()) {
    for (const Ledger::Desk& desk : std::span(ledger.desks).first(ledger.used_desks)) {
      const fuse_in_header request = desk.header;
      if (request.len != 0 && is_killed(static_cast<pid_t>(request.pid)) &&
          desk.header.unique == request.unique && desk.header.pid == request.pid) {
        kernel.reply(request.unique, EINTR);
      }
    }
    sigtimedwait(&died, nullptr, &kLookInterval);
  }
  // Until they have stopped, its threads may still take a request, or clear a desk.
  const auto runs = [](pid_t thread) {
    return std::string_view("RS").find(stat_of_thread(thread).state) != std::string_view::npos;
  };
  while (getppid() == server && std::ranges::any_of(threads_of(server), runs))
    std::this_thread::sleep_for(1ms);
}

bool is_disconnected(const FuseConnection& kernel) {
  pollfd ended{.fd = kernel.fd()};
  return poll(&ended, 1, 0) == 1;
}

// New descriptors get the lowest numbers.
void make_inherited_descriptors() {
  closefrom(kLedgerFd);
  must(memfd_create("ledger", 0), "memfd_create");
  std::array<int, 2> ends{};
  must(pipe(ends.data()), "pipe");
}

// A child of a process with threads may have copies of their locks, so it runs the program anew.
pid_t start_standby(const Settings& settings, bool has_threads) {
  std::vector<std::string> arguments = serve_arguments(settings);
  arguments.insert(arguments.begin(), program_invocation_name);
  arguments.emplace_back(kStandByOption);
  std::vector<char*> words(arguments.size() + 1);
  std::ranges::transform(arguments, words.begin(), [](std::string& word) { return word.data(); });
  const pid_t standby = fork();
  if (standby != 0 || !has_threads) return standby;
  execv("/proc/self/exe", words.data());
  _exit(1);
}

}  // namespace

void serve(Fd fuse_connection, const Settings& settings, bool stands_by) {
  prctl(PR_SET_NAME, "page-mount");
  raise_descriptor_limit();
  const FuseConnection kernel(std::move(fuse_connection));
  if (!stands_by) make_inherited_descriptors();
  Ledger& ledger = Ledger::map(kLedgerFd);
  if (stands_by) stand_by(kernel, ledger);
  for (bool serves = false; !is_disconnected(kernel);) {
    ledger.server = getpid();
    const pid_t standby = start_standby(settings, serves);
    if (standby == 0) {
      stand_by(kernel, ledger);
      continue;
    }
    // They last as long as the process.
    if (!std::exchange(serves, true))
      new Threads(kernel, ledger,
                  *new FolderView(kernel, ledger, settings, *new UsingJobs(kPipeFd, kernel.fd())));
    int status = 0;
    if (standby < 0 || waitpid(standby, &status, 0) < 0 || WIFEXITED(status))
      std::this_thread::sleep_for(kPause);
  }
  // `umount -f` cuts the connection of a mount that is in use, and leaves it there.
  if (Openings(ledger).all().empty() || !is_mounted(settings.device))
    fchmod(kPipeFd, kUnmountedMode);
  _exit(0);
}

}  // namespace pagelend::mount

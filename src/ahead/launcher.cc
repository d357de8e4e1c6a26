#include "ahead/launcher.h"

#include <linux/close_range.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <future>
#include <mutex>
#include <thread>

#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend::ahead {
namespace {

constexpr Duration kReapInterval = 10ms;

class Launcher {
 public:
  Launcher() {
    std::thread([this] { serve(); }).detach();
  }

  pid_t call(std::function<pid_t()> work) {
    std::unique_lock lock(mutex_);
    task_ = std::packaged_task<pid_t()>(std::move(work));
    std::future<pid_t> result = task_.get_future();
    lock.unlock();
    changed_.notify_one();
    return result.get();
  }

  void reap_later(pid_t process) {
    const std::scoped_lock lock(mutex_);
    dying_.push_back(process);
    changed_.notify_one();
  }

 private:
  [[noreturn]] void serve() {
    std::unique_lock lock(mutex_);
    while (true) {
      if (task_.valid()) std::exchange(task_, {})();
      std::erase_if(dying_, [](pid_t process) { return waitpid(process, nullptr, WNOHANG) != 0; });
      dying_.empty() ? changed_.wait(lock) : void(changed_.wait_for(lock, kReapInterval));
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::packaged_task<pid_t()> task_;
  std::vector<pid_t> dying_;
};

// Its thread never ends, since scouts die with their parent.
Launcher* launcher = nullptr;

/// Gives the launcher's thread a descriptor of the main thread's.
Fd borrow(int descriptor) {
  const Fd self(static_cast<int>(must(syscall(SYS_pidfd_open, getpid(), 0), "pidfd_open")));
  return Fd(
      static_cast<int>(must(syscall(SYS_pidfd_getfd, self.get(), descriptor, 0), "pidfd_getfd")));
}

pid_t spawn(std::vector<std::string> command, const std::vector<Fd>& descriptors) {
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  // They are numbered upwards from 3 or more, so none is replaced before its turn.
  for (int place = 0; const Fd& each : descriptors) {
    posix_spawn_file_actions_adddup2(&actions, each.get(), place++);
  }
  pid_t pid = 0;
  const int error = posix_spawn(&pid, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot run " + command[0]);
  return pid;
}

}  // namespace

void start_launcher() {
  static Launcher& started = *new Launcher;
  started.call([] {
    // The handler of that signal needs a descriptor which this thread is about to lose.
    sigset_t writer_waits;
    sigemptyset(&writer_waits);
    sigaddset(&writer_waits, SIGIO);
    pthread_sigmask(SIG_BLOCK, &writer_waits, nullptr);
    return must(close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE), "close_range");
  });
  launcher = &started;
}

pid_t launch(std::vector<std::string> command, const std::vector<int>& descriptors) {
  if (launcher == nullptr) {
    throw std::system_error(EAGAIN, std::generic_category(), "the node started without a launcher");
  }
  return launcher->call([&] {
    std::vector<Fd> borrowed(descriptors.size());
    std::ranges::transform(descriptors, borrowed.begin(), borrow);
    return spawn(std::move(command), borrowed);
  });
}

void end_launched(pid_t process) {
  kill(process, SIGKILL);
  launcher->reap_later(process);
}

}  // namespace pagelend::ahead

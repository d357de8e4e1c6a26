#include "config/node_lock.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <iostream>
#include <thread>

#include "config/config.h"
#include "core/base/types.h"
#include "os/processes.h"

namespace pagelend {
namespace {

bool is_of_volumes(const std::filesystem::path& path) {
  constexpr std::array kNames{kPromisesFile, kUnsavedFolder, kLastCommitsFile, kWitnessedFile,
                              kPledgesFile};
  return path.extension() == ".volume" || path.extension() == ".unsaved" ||
         std::ranges::any_of(kNames, [&](const char* name) { return path.filename() == name; });
}

/// The node sets the folder's mode, which must never happen to one like /var/lib or /tmp. Volumes
/// may have been restored to a new one.
bool is_ours(const std::filesystem::path& folder) {
  struct stat status{};
  must(stat(folder.c_str(), &status), "cannot use {}", folder.native());
  if (status.st_uid != geteuid() || (status.st_mode & S_ISVTX) != 0) return false;
  return exists(folder / kLockFile) ||
         std::ranges::all_of(std::filesystem::directory_iterator(folder), [](const auto& entry) {
           return entry.path().filename() == "lost+found" || is_of_volumes(entry.path());
         });
}

/// A dead daemon's lock lasts until its holder has closed it, which takes milliseconds. Beside a
/// frozen store or a hung server it takes any time, and the jobs still need the next daemon.
constexpr Duration kUsualWaitForHolder = 10s;

// A process in another PID namespace has the number 0. Other threads may hang when the first has
// gone, and the holder decides whether the lock must wait for those.
bool is_dead(pid_t pid) {
  return pid > 0 && ((kill(pid, 0) != 0 && errno == ESRCH) || stat_of_thread(pid).state == 'Z');
}

// A daemon has blocked these signals, and does not read them yet.
bool is_told_to_stop() {
  sigset_t pending;
  return sigpending(&pending) == 0 &&
         (sigismember(&pending, SIGTERM) == 1 || sigismember(&pending, SIGINT) == 1);
}

std::optional<pid_t> living_claimant_of(const Fd& file) {
  struct flock whole{.l_type = F_RDLCK};
  if (fcntl(file.get(), F_GETLK, &whole) != 0 || whole.l_type == F_UNLCK || is_dead(whole.l_pid))
    return std::nullopt;
  return whole.l_pid;
}

}  // namespace

Fd claim_folder(const std::filesystem::path& folder, mode_t mode) {
  std::filesystem::create_directories(folder);
  if (!is_ours(folder)) {
    throw std::runtime_error(fmt::format(
        "{} holds other files or belongs to another user: give the node a folder of its own",
        folder.native()));
  }
  must(chmod(folder.c_str(), mode), "cannot set the mode of {}", folder.native());
  Fd file(must(open((folder / kLockFile).c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600),
               "cannot write to {}", folder.native()));
  const struct flock whole{.l_type = F_WRLCK};
  Time next_word = Time::clock::now() + kUsualWaitForHolder;
  for (; fcntl(file.get(), F_SETLK, &whole) != 0; std::this_thread::sleep_for(1ms)) {
    if (errno != EAGAIN && errno != EACCES) must(-1, "cannot lock {}", folder.native());
    if (const std::optional<pid_t> claimant = living_claimant_of(file)) {
      throw std::runtime_error(
          fmt::format("another node, process {}, is using {}", *claimant, folder.native()));
    }
    if (is_told_to_stop())
      throw std::runtime_error(fmt::format("the last daemon still has {}", folder.native()));
    if (Time::clock::now() < next_word) continue;
    std::cerr << "pagelend: waiting for the last daemon to let go of " + folder.native() +
                     ": a disk or a file server holds it up\n";
    next_word += 6 * kUsualWaitForHolder;
  }
  return file;
}

std::optional<pid_t> claimant_of(const std::filesystem::path& folder) {
  return living_claimant_of(Fd(open((folder / kLockFile).c_str(), O_RDONLY | O_CLOEXEC)));
}

}  // namespace pagelend

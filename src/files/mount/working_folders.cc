#include "files/mount/working_folders.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <algorithm>
#include <functional>
#include <future>
#include <thread>

#include "seal/file_system.h"

namespace pagelend::mount {
namespace {

/// A record has this, and then the inode's number.
constexpr std::string_view kEntered = "entered ";
/// An old kernel gives all of root's programs 8,192.
constexpr size_t kMostWatches = 1024;
constexpr Duration kFirstPause = 16ms;
constexpr Duration kLongestPause = 20s;

}  // namespace

WorkingFolders::WorkingFolders(const FuseConnection& kernel, Records& records, Inodes& inodes,
                               const Settings& settings)
    : records_(records),
      inodes_(inodes),
      target_(settings.target),
      events_(inotify_init1(IN_CLOEXEC)),
      wake_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  std::vector<Visit> inherited;
  for (const Records::Number record : records_.starting_with(kEntered)) {
    const NodeId folder = std::stoull(std::string(records_.at(record).substr(kEntered.size())));
    if (const Records::Number rights = records_.link_of(record); rights != 0)
      inherited.push_back({inodes_.path_of(folder), rights, true});
  }
  // A thread that waits for the mount outlasts a kill, and must not keep its connection open.
  std::packaged_task<void()> leave_connection([&kernel] {
    if (unshare(CLONE_FILES) == 0) close(kernel.fd());
  });
  const std::future<void> has_left = leave_connection.get_future();
  std::thread([this, inherited, leave = std::move(leave_connection)]() mutable {
    leave();
    for (make(std::move(inherited));; make(take_due_visits())) await_change();
  }).detach();
  has_left.wait();
}

void WorkingFolders::enter(NodeId folder, const Rights& caller) try {
  if (folder == FUSE_ROOT_ID) return;
  const Records::Number record = records_.number_of(fmt::format("{}{}", kEntered, folder));
  {
    const std::scoped_lock lock(mutex_);
    records_.link(record, records_.number_of(text_of(caller)));
    entered_.try_emplace(folder, Entered{record, inodes_.path_of(folder)});
  }
  inodes_.follow(folder);
  for (const NodeId above : inodes_.folders_above(folder)) watch_names_in(above, caller);
  if (inodes_.present_path_of(folder) != inodes_.path_of(folder)) eventfd_write(wake_.get(), 1);
} catch (const std::system_error&) {
  return;  // That is no reason to keep the program out.
}

void WorkingFolders::watch_names_in(NodeId folder, const Rights& caller) {
  const Found found = as_caller(caller, [&] { return inodes_.find(folder); });
  if (const std::scoped_lock lock(mutex_);
      watches_.size() >= kMostWatches && !watches_.contains(folder)) {
    return;
  }
  const auto add = [&] {
    return inotify_add_watch(events_.get(), name_in_proc(found.fd()).c_str(),
                             IN_MOVE | IN_DELETE | IN_MOVE_SELF);
  };
  int watch = as_caller(caller, add);
  // That takes the right to list it.
  if (watch < 0) watch = add();
  const std::scoped_lock lock(mutex_);
  if (watch >= 0) watches_[folder] = watch;
}

bool WorkingFolders::is_visitor(uint32_t thread) {
  return access(fmt::format("/proc/self/task/{}", thread).c_str(), F_OK) == 0;
}

void WorkingFolders::restore(const std::string& path, uint32_t thread) {
  if (is_visitor(thread)) return;
  const std::scoped_lock lock(mutex_);
  for (auto& [folder, entered] : entered_) {
    if (!entered.path || !(*entered.path + '/').starts_with(path + '/')) continue;
    entered.path.reset();
    eventfd_write(wake_.get(), 1);
  }
}

void WorkingFolders::forget(NodeId node) {
  const std::scoped_lock lock(mutex_);
  if (const auto entered = entered_.extract(node)) records_.link(entered.mapped().record, 0);
  if (const auto watch = watches_.extract(node)) inotify_rm_watch(events_.get(), watch.mapped());
}

int WorkingFolders::ms_until_next_visit() {
  const std::scoped_lock lock(mutex_);
  Time next = Time::max();
  for (const auto& [folder, entered] : entered_) next = std::min(next, entered.next_visit);
  if (next == Time::max()) return -1;
  return static_cast<int>(std::max<Duration>(next - Time::clock::now(), 0s) / 1ms) + 1;
}

void WorkingFolders::await_change() {
  std::array<char, 4096> events{};
  for (std::array<pollfd, 2> ready{{{events_.get(), POLLIN}, {wake_.get(), POLLIN}}};;) {
    const int count = poll(ready.data(), ready.size(), ms_until_next_visit());
    if (count < 0) continue;
    if (count == 0) return;
    if (eventfd_t unused = 0; eventfd_read(wake_.get(), &unused) == 0) return;
    const ssize_t bytes = read(events_.get(), events.data(), events.size());
    inotify_event event{};
    for (size_t at = 0; std::cmp_less(at, bytes); at += sizeof event + event.len) {
      std::memcpy(&event, &events.at(at), sizeof event);
      if ((event.mask & (IN_ISDIR | IN_MOVE_SELF | IN_Q_OVERFLOW)) != 0) return;
    }
  }
}

// The old names come first. Whoever is looking one up as it moves could be carried along.
std::vector<WorkingFolders::Visit> WorkingFolders::take_due_visits() {
  std::vector<Visit> visits;
  const std::scoped_lock lock(mutex_);
  for (auto& [folder, entered] : entered_) {
    const std::optional<std::string> path = inodes_.present_path_of(folder);
    const bool has_changed = std::exchange(entered.path, path) != path;
    const Time now = Time::clock::now();
    if (!has_changed && now < entered.next_visit) continue;
    entered.pause = has_changed ? kFirstPause : entered.pause * 4;
    entered.next_visit = path && entered.pause <= kLongestPause ? now + entered.pause : Time::max();
    const Records::Number rights = records_.link_of(entered.record);
    if (path) visits.push_back({*path, rights, true});
    visits.push_back({inodes_.path_of(folder), rights, false});
  }
  std::ranges::stable_partition(visits, std::not_fn(&Visit::enters));
  return visits;
}

// They get a thread, since the source may hang.
void WorkingFolders::make(std::vector<Visit> visits) const try {
  if (visits.empty()) return;
  std::thread([this, visits = std::move(visits)] {
    if (unshare(CLONE_FS) != 0) return;
    // A copy of the mount has the same names, and does not keep `umount` from succeeding.
    const Fd copy(static_cast<int>(
        syscall(SYS_open_tree, AT_FDCWD, target_.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)));
    const std::string top = copy ? fmt::format("/proc/thread-self/fd/{}", copy.get()) : target_;
    for (const Visit& visit : visits) {
      const AsUser visitor(rights_from(records_.at(visit.rights)));
      const std::string path = top + visit.path;
      struct stat unused{};
      if (visitor) std::ignore = visit.enters ? chdir(path.c_str()) : lstat(path.c_str(), &unused);
    }
  }).detach();
} catch (const std::system_error&) {
  return;  // Anybody's look-up of the new name does the same.
}

}  // namespace pagelend::mount

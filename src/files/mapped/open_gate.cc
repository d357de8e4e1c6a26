#include "files/mapped/open_gate.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/fanotify.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <thread>

#include "ahead/launcher.h"
#include "files/mapped/open_gate_process.h"
#include "heap/linux/datagrams.h"
#include "os/processes.h"
#include "os/socket_pair.h"

namespace pagelend::pager {
namespace {

constexpr Duration kMaxStart = 10s;
constexpr Duration kLookInterval = 2ms;
constexpr Duration kPauseBeforeNewProcess = 100ms;
constexpr Duration kPauseAfterFailure = 1s;

// No login, and no start of a program, must depend on the node. These files are replaced by name.
bool is_the_systems(std::string_view name) {
  return std::ranges::any_of(std::array{"/usr/", "/etc/", "/lib/", "/lib64/", "/bin/", "/sbin/"},
                             [&](const char* folder) { return name.starts_with(folder); });
}

std::pair<dev_t, ino_t> inode_of(const OfferedFile& file) {
  return {file.status.st_dev, file.status.st_ino};
}

void mark(const Fd& group, const OfferedFile& file, unsigned how) {
  fanotify_mark(group.get(), how | FAN_MARK_INODE, FAN_OPEN_PERM, file.for_job.get(), nullptr);
}

}  // namespace

OpenGate::OpenGate(EventLoop& loop) : loop_(loop), look_(loop.timers(), [this] { look(); }) {}

OpenGate::~OpenGate() {
  if (process_) ahead::end_launched(pid_);
}

// The kernel checks the caller's rights before it refuses these flags, and makes no group.
void OpenGate::start(int presence) {
  if (fanotify_init(FAN_CLASS_CONTENT, O_ACCMODE) >= 0 || errno != EINVAL) return;
  presence_ = presence;
  launch();
  const Time deadline = Time::clock::now() + kMaxStart;
  while (process_ && !borrow(kOpenGateLink) && !stat_of(pid_).has_ended() &&
         Time::clock::now() < deadline)
    std::this_thread::sleep_for(kLookInterval);
}

void OpenGate::launch() try {
  Fd theirs;
  std::tie(link_, theirs) = make_socket_pair();
  pid_ = ahead::launch({"/proc/self/exe", kOpenGateCommand}, {presence_, theirs.get()});
  process_ = open_process(pid_);
  if (!process_) {
    ahead::end_launched(pid_);
    return look_.start_in(kPauseAfterFailure);
  }
  gone_.emplace(loop_, process_.get(), EPOLLIN, [this](uint32_t) {
    gone_.reset();
    look_.start_in(has_group_ ? kPauseBeforeNewProcess : kPauseAfterFailure);
    process_ = {};
    has_group_ = false;
    ahead::end_launched(pid_);
  });
  look_.start_in(kLookInterval);
} catch (const std::system_error&) {
  look_.start_in(kPauseAfterFailure);
}

void OpenGate::look() {
  if (!process_) return launch();
  if (!has_group_) return make_group();
  const Fd group = borrow(kOpenGateGroup);
  if (!group) return look_.start_in(kLookInterval);
  // Some may have come while it was on its way.
  for (const auto& [inode, file] : files_) mark(group, *file, FAN_MARK_ADD);
}

// A process that is not ready has no timer yet, and may have marked files to open.
void OpenGate::make_group() {
  if (files_.empty()) return;
  look_.start_in(kLookInterval);
  if (!borrow(kOpenGateLink)) return;
  const Fd group(fanotify_init(FAN_CLASS_CONTENT | FAN_CLOEXEC | FAN_NONBLOCK | FAN_REPORT_TID |
                                   FAN_UNLIMITED_QUEUE | FAN_UNLIMITED_MARKS,
                               O_RDONLY | O_NONBLOCK));
  if (!group || !send_parcel(link_.get(), {}, {}, group.get())) {
    failure_ = fmt::format(
        "the node cannot hold other programs' opens of paged files off ({}); see "
        "fs.fanotify.max_user_groups",
        std::generic_category().message(errno));
    if (!std::exchange(has_warned_, true)) spdlog::warn("{}", failure_);
    return look_.start_in(kPauseAfterFailure);
  }
  failure_.clear();
  has_group_ = true;
  for (const auto& [inode, file] : files_) mark(group, *file, FAN_MARK_ADD);
}

Fd OpenGate::borrow(int descriptor) const {
  return Fd(static_cast<int>(syscall(SYS_pidfd_getfd, process_.get(), descriptor, 0)));
}

void OpenGate::add(const OfferedFile& file) {
  if (is_the_systems(file.name)) return;
  files_.emplace(inode_of(file), &file);
  if (process_) has_group_ ? mark(borrow(kOpenGateGroup), file, FAN_MARK_ADD) : make_group();
}

void OpenGate::remove(const OfferedFile& file) {
  const auto [first, last] = files_.equal_range(inode_of(file));
  const auto found = std::find_if(first, last, [&](auto& each) { return each.second == &file; });
  if (found == last) return;
  files_.erase(found);
  if (!files_.contains(inode_of(file))) mark(borrow(kOpenGateGroup), file, FAN_MARK_REMOVE);
}

}  // namespace pagelend::pager

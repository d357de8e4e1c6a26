#include "pager/files/open_gate.h"

#include <sys/fanotify.h>
#include <sys/syscall.h>

#include <thread>

#include "ahead/launcher.h"
#include "os/processes.h"
#include "pager/files/open_gate_process.h"

namespace pagelend::pager {
namespace {

constexpr Duration kMaxStart = 10s;
constexpr Duration kLookInterval = 2ms;
constexpr Duration kPauseBeforeNewProcess = 100ms;

// No login, and no start of a program, must depend on the node. These files are replaced by name.
bool is_the_systems(std::string_view name) {
  return std::ranges::any_of(std::array{"/usr/", "/etc/", "/lib/", "/lib64/", "/bin/", "/sbin/"},
                             [&](const char* folder) { return name.starts_with(folder); });
}

std::pair<dev_t, ino_t> inode_of(const OfferedFile& file) {
  return {file.status.st_dev, file.status.st_ino};
}

}  // namespace

OpenGate::OpenGate(EventLoop& loop) : loop_(loop), look_(loop.timers(), [this] { look(); }) {}

OpenGate::~OpenGate() {
  if (process_) ahead::end_launched(pid_);
}

void OpenGate::start(int presence) {
  presence_ = presence;
  launch();
  const Time deadline = Time::clock::now() + kMaxStart;
  while (process_ && !borrow_group() && !stat_of(pid_).has_ended() && Time::clock::now() < deadline)
    std::this_thread::sleep_for(kLookInterval);
  if (process_) look();
}

void OpenGate::launch() try {
  pid_ = ahead::launch({"/proc/self/exe", kOpenGateCommand}, presence_, presence_);
  process_ = open_process(pid_);
  if (!process_) {
    ahead::end_launched(pid_);
    return look_.start_in(kPauseBeforeNewProcess);
  }
  gone_.emplace(loop_, process_.get(), EPOLLIN, [this](uint32_t) {
    gone_.reset();
    process_ = {};
    ahead::end_launched(pid_);
    has_worked_ ? look_.start_in(kPauseBeforeNewProcess) : look_.cancel();
  });
  look_.start_in(kLookInterval);
} catch (const std::system_error&) {
  if (has_worked_) look_.start_in(kPauseBeforeNewProcess);
}

void OpenGate::look() {
  if (!process_) return launch();
  if (!borrow_group()) return look_.start_in(kLookInterval);
  look_.cancel();
  has_worked_ = true;
  for (const auto& [inode, file] : files_) mark(*file, FAN_MARK_ADD);
}

Fd OpenGate::borrow_group() const {
  return Fd(static_cast<int>(syscall(SYS_pidfd_getfd, process_.get(), kOpenGateGroup, 0)));
}

void OpenGate::mark(const OfferedFile& file, unsigned how) const {
  if (const Fd group = borrow_group())
    fanotify_mark(group.get(), how | FAN_MARK_INODE, FAN_OPEN_PERM, file.content.get(), nullptr);
}

void OpenGate::add(const OfferedFile& file) {
  if (is_the_systems(file.name)) return;
  files_.emplace(inode_of(file), &file);
  mark(file, FAN_MARK_ADD);
}

void OpenGate::remove(const OfferedFile& file) {
  const auto [first, last] = files_.equal_range(inode_of(file));
  const auto found = std::find_if(first, last, [&](auto& each) { return each.second == &file; });
  if (found == last) return;
  files_.erase(found);
  if (!files_.contains(inode_of(file))) mark(file, FAN_MARK_REMOVE);
}

}  // namespace pagelend::pager

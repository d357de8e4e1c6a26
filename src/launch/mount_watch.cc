#include "launch/mount_watch.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <climits>
#include <filesystem>

#include "heap/linux/datagrams.h"
#include "os/notice.h"
#include "os/socket_pair.h"

namespace pagelend {
namespace {

constexpr const char* kGone =
    "it was using a mount whose server has gone: unmount, and mount again";
/// For a mount to say whether it was unmounted in good order.
constexpr int kPatienceMilliseconds = 10'000;

struct stat status_of(int fd) {
  struct stat status{};
  fstat(fd, &status);
  return status;
}

bool is_ready(const Fd& file, int milliseconds = 0) {
  pollfd ready{file.get(), POLLIN};
  return poll(&ready, 1, milliseconds) == 1;
}

}  // namespace

MountWatch::MountWatch()
    : events_(must(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")), sockets_(make_socket_pair()) {
  const std::string name = fmt::format("{}{}", kNoticeName, sockets_.second.get());
  notice_ = Fd(must(memfd_create(name.c_str(), MFD_CLOEXEC), "memfd_create"));
  must(watch(sockets_.first), "epoll_ctl");
  // A mount must hear from the job even if that only inherits one of its files.
  std::error_code unknown;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", unknown))
    status_of(std::stoi(entry.path().filename()));
}

int MountWatch::watch(const Fd& file) const {
  epoll_event readable{.events = EPOLLIN};
  return epoll_ctl(fd(), EPOLL_CTL_ADD, file.get(), &readable);
}

std::optional<std::string> MountWatch::failure() {
  while (std::optional<pager::Parcel> parcel = pager::receive_parcel(sockets_.first.get())) {
    if (const ino_t pipe = parcel->message.number; pipe != 0) {
      if (pipes_.contains(pipe)) cuts_.try_emplace(pipe, std::move(parcel->fd));
      continue;
    }
    const ino_t inode = status_of(parcel->fd.get()).st_ino;
    if (!pipes_.contains(inode) && watch(parcel->fd) == 0) pipes_[inode] = std::move(parcel->fd);
  }
  bool has_died = false;
  std::erase_if(pipes_, [&](const auto& each) {
    const Fd& pipe = each.second;
    if (!is_ready(pipe)) return false;
    has_died |= (status_of(pipe.get()).st_mode & ALLPERMS) != kUnmountedMode;
    // Other keepers have the same opening, so closing it is not enough.
    epoll_ctl(fd(), EPOLL_CTL_DEL, pipe.get(), nullptr);
    cuts_.erase(each.first);
    return true;
  });
  if (has_died) return kGone;
  std::string reason(PATH_MAX, '\0');
  if (pread(notice_.get(), reason.data(), reason.size() - 1, 0) <= 0) return std::nullopt;
  return reason.substr(0, reason.find('\0'));
}

// `umount -f` fails the job's reads before the mount's processes hear of it.
std::optional<std::string> MountWatch::last_failure() {
  if (std::optional<std::string> reason = failure()) return reason;
  for (const auto& [pipe, cut] : cuts_) {
    if (is_ready(cut) && !is_ready(pipes_.at(pipe), kPatienceMilliseconds)) return kGone;
  }
  return failure();
}

std::set<int> MountWatch::descriptors() const {
  std::set<int> all{events_.get(), sockets_.first.get(), sockets_.second.get(), notice_.get()};
  for (const auto& [inode, pipe] : pipes_) all.insert(pipe.get());
  for (const auto& [inode, cut] : cuts_) all.insert(cut.get());
  return all;
}

}  // namespace pagelend

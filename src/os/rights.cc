#include "os/rights.h"

#include <linux/capability.h>
#include <sys/fsuid.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>

#include "os/fd.h"

namespace pagelend {
namespace {

// libc's `setgroups` would change all threads.
bool become(const Rights& rights) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> sets{};
  const auto use = [&](uint32_t wanted) {
    sets[0].effective = sets[0].permitted & wanted;
    return syscall(SYS_capset, &header, sets.data()) == 0;
  };
  if (syscall(SYS_capget, &header, sets.data()) != 0 || !use(UINT32_MAX) ||
      syscall(SYS_setgroups, rights.groups.size(), rights.groups.data()) != 0) {
    return false;
  }
  setfsgid(rights.group);
  setfsuid(rights.user);
  // They report no failure, but give the last value.
  return static_cast<gid_t>(setfsgid(rights.group)) == rights.group &&
         static_cast<uid_t>(setfsuid(rights.user)) == rights.user && use(rights.capabilities);
}

Rights own_rights() {
  std::vector<gid_t> groups(static_cast<size_t>(must(getgroups(0, nullptr), "getgroups")));
  must(getgroups(static_cast<int>(groups.size()), groups.data()), "getgroups");
  return {geteuid(), getegid(), std::move(groups), UINT32_MAX};
}

}  // namespace

Rights Rights::of_peer(int socket) {
  ucred peer{};
  socklen_t bytes = sizeof peer;
  must(getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &bytes), "cannot identify a client");
  // Without room, it says how much it needs.
  bytes = 0;
  getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, nullptr, &bytes);
  std::vector<gid_t> groups(bytes / sizeof(gid_t));
  if (getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, groups.data(), &bytes) != 0) groups.clear();
  return {peer.uid, peer.gid, std::move(groups)};
}

AsUser::AsUser(const Rights& rights) : before_(own_rights()), has_them_(become(rights)) {
  if (!has_them_) become(before_);
}

AsUser::~AsUser() {
  if (has_them_) become(before_);
}

}  // namespace pagelend

#include "files/mount/rights.h"

#include <linux/capability.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>

#include <array>
#include <iterator>
#include <sstream>

#include "os/processes.h"

namespace pagelend::mount {
namespace {

// libc's `setgroups` would change all threads. The capabilities for files are among the first 32.
bool become(uid_t user, gid_t group, std::span<const gid_t> groups, uint32_t capabilities) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> sets{};
  const auto use = [&](uint32_t wanted) {
    sets[0].effective = sets[0].permitted & wanted;
    return syscall(SYS_capset, &header, sets.data()) == 0;
  };
  if (syscall(SYS_capget, &header, sets.data()) != 0 || !use(UINT32_MAX) ||
      syscall(SYS_setgroups, groups.size(), groups.data()) != 0) {
    return false;
  }
  setfsgid(group);
  setfsuid(user);
  // They report no failure, but give the last value.
  return static_cast<gid_t>(setfsgid(group)) == group &&
         static_cast<uid_t>(setfsuid(user)) == user && use(capabilities);
}

}  // namespace

// Any user can have all capabilities in a namespace of their own, so only root's count.
std::string rights_of(const fuse_in_header& request) {
  const auto thread = static_cast<pid_t>(request.pid);
  return fmt::format("{} {} 0{} {}", request.uid, request.gid,
                     request.uid == 0 ? status_line(thread, "CapEff:\t") : "",
                     status_line(thread, "Groups:\t"));
}

AsCaller::AsCaller(std::string_view rights) {
  std::istringstream words{std::string(rights)};
  uid_t user = 0;
  gid_t group = 0;
  uint64_t capabilities = 0;
  const bool is_whole = !(words >> user >> group >> std::hex >> capabilities >> std::dec).fail();
  const std::vector<gid_t> groups(std::istream_iterator<gid_t>{words}, {});
  if (is_whole && become(user, group, groups, static_cast<uint32_t>(capabilities))) return;
  become(geteuid(), getegid(), {}, UINT32_MAX);
  throw std::system_error(EACCES, std::generic_category());
}

AsCaller::~AsCaller() { become(geteuid(), getegid(), {}, UINT32_MAX); }

}  // namespace pagelend::mount

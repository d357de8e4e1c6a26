#include "files/mount/rights.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/syscall.h>

#include <algorithm>
#include <iterator>
#include <sstream>

#include "files/mount/errors.h"
#include "os/processes.h"

namespace pagelend::mount {
namespace {

bool has_our_user_namespace(pid_t thread) {
  std::error_code no_namespaces;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/ns/user", thread), no_namespaces) ==
         std::filesystem::read_symlink("/proc/self/ns/user", no_namespaces);
}

}  // namespace

// Anybody can have all capabilities in a namespace of their own. Those of a user who is not root
// do not count for `access`, so they do not here.
Rights rights_of(const fuse_in_header& request) {
  const auto thread = static_cast<pid_t>(request.pid);
  const bool is_root = request.uid == 0 && has_our_user_namespace(thread);
  return rights_from(fmt::format("{} {} 0{} {}", request.uid, request.gid,
                                 is_root ? status_line(thread, "CapEff:\t") : "",
                                 status_line(thread, "Groups:\t")));
}

std::string text_of(const Rights& rights) {
  return fmt::format("{} {} {:x} {}", rights.user, rights.group, rights.capabilities,
                     fmt::join(rights.groups, " "));
}

Rights rights_from(std::string_view text) {
  std::istringstream words{std::string(text)};
  Rights rights;
  uint64_t capabilities = 0;
  words >> rights.user >> rights.group >> std::hex >> capabilities >> std::dec;
  require(!words.fail(), EACCES);
  rights.groups.assign(std::istream_iterator<gid_t>{words}, {});
  rights.capabilities = static_cast<uint32_t>(capabilities);
  return rights;
}

AsCaller::AsCaller(const Rights& rights) : as_user_(rights) {
  require(static_cast<bool>(as_user_), EACCES);
}

// Before Linux 5.8, `access` goes only by the real user, who could then signal this process. So
// there the mode decides.
bool may_execute(int file, const Rights& caller) {
  if (syscall(SYS_faccessat2, file, "", X_OK, AT_EACCESS | AT_EMPTY_PATH) == 0) return true;
  struct stat status{};
  if (errno != ENOSYS || fstat(file, &status) != 0) return false;
  mode_t bits = S_IXOTH;
  if (status.st_gid == caller.group || std::ranges::count(caller.groups, status.st_gid) > 0)
    bits = S_IXGRP;
  if (status.st_uid == caller.user) bits = S_IXUSR;
  if (caller.capabilities != 0) bits = S_IXUSR | S_IXGRP | S_IXOTH;
  return (status.st_mode & bits) != 0;
}

}  // namespace pagelend::mount

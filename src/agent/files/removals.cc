// The node closes an index a moment after the job has. Until then an NFS client does not remove it,
// but renames it to .nfsXXXX, and neither that nor its folder can go. Nor can any file system of it
// be unmounted. So those removals wait.

#include <sys/mount.h>

#include <string_view>

#include "agent/base/apart.h"
#include "agent/base/clock.h"
#include "agent/base/folder.h"
#include "agent/files/open_indexes.h"
#include "agent/files/opened_files.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

/// The node's last reads of the file take less.
constexpr long kLongestWaitNs = 2'000'000'000;
constexpr timespec kPause{.tv_nsec = 10'000'000};
/// The program itself may keep such files open, so a wait in vain is not soon repeated.
constinit std::atomic<long> no_wait_until = 0;

bool is_leftover(std::string_view path) {
  path.remove_prefix(path.rfind('/') + 1);
  return path.starts_with(".nfs") && path.size() == 28;
}

bool has_only_leftovers(int parent, const char* path) {
  HandlersWait waiter;
  waiter.may_wait();
  bool has_others = true;
  const auto look = [&] {
    has_others = false;
    for_each_name(parent, path, [&](long /*folder*/, std::string_view name) {
      has_others = name != "." && name != ".." && !is_leftover(name);
      return !has_others;
    });
  };
  return has_own_streams() && waiter.on_own_stack([&] { return try_apart(look, parent); }) != 0 &&
         !has_others;
}

bool is_on_server(int parent, const char* path) {
  struct stat status{};
  return !failed(sys(SYS_newfstatat, parent, path, &status, AT_SYMLINK_NOFOLLOW)) &&
         may_have_server(status.st_dev);
}

/// For a call that has just failed.
template <class Remove>
int repeat_while_held(Remove remove) {
  int result = -1;
  const auto is_held = [&] { return result != 0 && (errno == EBUSY || errno == ENOTEMPTY); };
  if (const long began = nanoseconds(); began >= no_wait_until) {
    while (is_held() && nanoseconds() < began + kLongestWaitNs) {
      sys(SYS_nanosleep, &kPause, nullptr);
      result = remove();
    }
    if (is_held()) no_wait_until = nanoseconds() + reads::kAwayFactor * kLongestWaitNs;
  }
  return result;
}

template <class Remove>
int outwait_node(int parent, const char* path, Remove remove) {
  const int before = errno;
  int result = remove();
  if (result == 0 || process == nullptr || !may_open_files()) return result;
  const int error = errno;
  // It may have gone by itself since the program listed it.
  const bool is_file = (error == EBUSY || error == ENOENT) && is_leftover(path);
  if (!is_file &&
      (error != ENOTEMPTY || !is_on_server(parent, path) || !has_only_leftovers(parent, path))) {
    return result;
  }
  result = repeat_while_held(remove);
  if (result != 0 && !(is_file && errno == ENOENT)) return result;
  errno = before;
  return 0;
}

// A reader that has exited may have had the file, so this process cannot tell whether the node has.
int unmount(const char* path, int flags) {
  static constinit Found<int(const char*, int)> next("umount2");
  const auto call = [=] { return next.get()(path, flags); };
  const int before = errno;
  const int result = call();
  // Each forced attempt fails the requests that are under way.
  if (result == 0 || errno != EBUSY || process == nullptr || (flags & MNT_FORCE) != 0)
    return result;
  if (repeat_while_held(call) != 0) return -1;
  errno = before;
  return 0;
}

}  // namespace

__attribute__((visibility("default"))) int wrap_umount(const char*) __asm__("umount");
int wrap_umount(const char* path) { return unmount(path, 0); }

__attribute__((visibility("default"))) int wrap_umount2(const char*, int) __asm__("umount2");
int wrap_umount2(const char* path, int flags) { return unmount(path, flags); }

#define REMOVE(name, symbol)                                                    \
  __attribute__((visibility("default"))) int name(const char*) __asm__(symbol); \
  int name(const char* path) {                                                  \
    static constinit Found<int(const char*)> next(symbol);                      \
    return outwait_node(AT_FDCWD, path, [=] { return next.get()(path); });      \
  }

REMOVE(wrap_rmdir, "rmdir")
REMOVE(wrap_remove, "remove")

__attribute__((visibility("default"))) int wrap_unlinkat(int, const char*, int) __asm__("unlinkat");
int wrap_unlinkat(int parent, const char* path, int flags) {
  static constinit Found<int(int, const char*, int)> next("unlinkat");
  return outwait_node(parent, path, [=] { return next.get()(parent, path, flags); });
}

}  // namespace pagelend::agent

#include "agent/evicting/kernel_users.h"

#include <fcntl.h>

#include <cstring>
#include <string_view>

namespace pagelend::agent {
namespace {

/// Those without a device that pin or mark what they read into, or have no direct reads. The ones
/// on a block device all pin.
constexpr std::string_view kKnownFileSystems =
    " autofs bdev binder binfmt_misc bpf ceph cgroup cgroup2 cifs configfs cpuset debugfs devpts"
    " devtmpfs ecryptfs efivarfs fuse fusectl hugetlbfs mqueue nfs nfs4 nfsd overlay pipefs proc"
    " pstore ramfs resctrl rpc_pipefs securityfs selinuxfs smb3 sockfs sysfs tmpfs tracefs"
    " virtiofs ";

/// KSM's figures when the program started. A forked child inherits them with the pages.
char first_merging[256];
bool knows_first_merging = false;

long open_file(const char* path) { return sys(SYS_open, path, O_RDONLY | O_CLOEXEC); }

bool is_known(std::string_view name) {
  for (size_t at = 0; (at = kKnownFileSystems.find(name, at + 1)) != std::string_view::npos;) {
    if (kKnownFileSystems[at - 1] == ' ' && kKnownFileSystems[at + name.size()] == ' ') return true;
  }
  return false;
}

}  // namespace

// A container may lack /sys. A kernel that has neither file has no KSM.
KernelUsers::KernelUsers()
    : file_systems_(open_file("/proc/filesystems")),
      merging_(open_file("/sys/kernel/mm/ksm/pages_scanned")) {
  if (failed(merging_)) merging_ = open_file("/proc/self/ksm_stat");
  if (!knows_first_merging) sys(SYS_pread64, merging_, first_merging, sizeof first_merging, 0);
  knows_first_merging = true;
}

bool KernelUsers::may_write_unmarked() const {
  constexpr const char* kMark = "nodev\t";
  char text[2048];
  const long bytes = sys(SYS_pread64, file_systems_, text, sizeof text - 1, 0);
  if (bytes <= 0 || bytes == sizeof text - 1) return true;
  text[bytes] = '\0';
  for (const char* name = text; (name = std::strstr(name, kMark)) != nullptr;) {
    name += std::strlen(kMark);
    if (!is_known({name, std::strcspn(name, "\n")})) return true;
  }
  return false;
}

bool KernelUsers::has_merged_pages() const {
  char now[sizeof first_merging] = {};
  sys(SYS_pread64, merging_, now, sizeof now, 0);
  return std::memcmp(now, first_merging, sizeof now) != 0;
}

}  // namespace pagelend::agent

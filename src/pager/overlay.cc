#include "pager/overlay.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <filesystem>
#include <set>

#include "pager/proc_maps.h"

namespace pagelend::pager {
namespace {

/// A writer may fork and exit during a search, so the search goes on until no process is new.
constexpr int kMaxRounds = 32;

std::vector<pid_t> numbers_in(const std::string& folder) {
  std::vector<pid_t> numbers;
  std::error_code gone;
  for (std::filesystem::directory_iterator entry(folder, gone), end; entry != end;
       entry.increment(gone)) {
    const auto number =
        static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    if (number > 0) numbers.push_back(number);
  }
  return numbers;
}

// Whether /proc names the overlay's file or the layer's depends on the kernel.
KernelMapping::File name_in_proc(int file) {
  void* mapped = mmap(nullptr, kHalfBytes, PROT_NONE, MAP_PRIVATE, file, 0);
  must(mapped == MAP_FAILED ? -1 : 0, "the node cannot map it");
  KernelMapping::File name;
  for (const KernelMapping& mapping : read_mappings(getpid(), "maps")) {
    if (mapping.range.contains(reinterpret_cast<uintptr_t>(mapped))) name = mapping.file;
  }
  munmap(mapped, kHalfBytes);
  return name;
}

// Only a descriptor that allows writing gives a mapping the flag "sh".
bool maps_for_writing(pid_t pid, const KernelMapping::File& file) {
  const auto shares = [&](const KernelMapping& mapping) {
    return mapping.shared && mapping.file == file;
  };
  return std::ranges::any_of(read_mappings(pid, "maps"), shares) &&
         std::ranges::any_of(read_mappings(pid, "smaps"), [&](const KernelMapping& mapping) {
           return shares(mapping) && mapping.has_flag("sh");
         });
}

bool is_closed_to_us(pid_t pid) {
  const Fd maps(open(fmt::format("/proc/{}/maps", pid).c_str(), O_RDONLY | O_CLOEXEC));
  return maps.get() < 0 && errno != ENOENT && errno != ESRCH;
}

// Some machines close their init even to root. It is taken to write no data file.
bool could_write(pid_t pid, const struct stat& file) {
  struct stat process{};
  if (stat(fmt::format("/proc/{}", pid).c_str(), &process) != 0) return false;
  if (pid == 1 && process.st_uid == 0 && geteuid() == 0) return false;
  return process.st_uid == 0 || process.st_uid == file.st_uid ||
         (file.st_mode & (S_IWGRP | S_IWOTH)) != 0;
}

}  // namespace

bool sees_every_process() {
  constexpr ino_t kInitialPidNamespace = 0xeffffffc;
  static const bool sees = [] {
    struct stat ours{};
    return stat("/proc/self/ns/pid", &ours) == 0 && ours.st_ino == kInitialPidNamespace;
  }();
  return sees;
}

bool may_have_hidden_writer(int file) {
  struct statfs system{};
  must(fstatfs(file, &system), "the node cannot read it");
  if (system.f_type != OVERLAYFS_SUPER_MAGIC) return false;
  struct stat status{};
  must(fstat(file, &status), "the node cannot read it");
  const KernelMapping::File name = name_in_proc(file);
  std::set<pid_t> seen;
  for (int round = 0; round < kMaxRounds; ++round) {
    const size_t before = seen.size();
    for (const pid_t pid : numbers_in("/proc")) {
      if (!seen.insert(pid).second) continue;
      if (is_closed_to_us(pid) ? could_write(pid, status) : maps_for_writing(pid, name))
        return true;
    }
    // /proc may be mounted so as to hide other users' processes.
    if (seen.size() == before) return !seen.contains(1);
  }
  return true;
}

}  // namespace pagelend::pager

#include "heap/limits/freeze_watch.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <filesystem>
#include <fstream>

namespace pagelend::pager {
namespace {

/// A disk that is merely busy ends some write sooner.
constexpr Duration kStalled = 5s;
constexpr Duration kInterval = 100ms;

struct Store {
  dev_t device;
  std::filesystem::path folder;
};

// An overlay shows the size of the file system that it writes to.
bool lies_in(const std::filesystem::path& file, const Store& store) {
  struct statx status{};
  if (statx(AT_FDCWD, file.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return false;
  struct statfs its{};
  struct statfs ours{};
  return makedev(status.stx_dev_major, status.stx_dev_minor) == store.device ||
         (statfs(file.c_str(), &its) == 0 && its.f_type == OVERLAYFS_SUPER_MAGIC &&
          statfs(store.folder.c_str(), &ours) == 0 && its.f_blocks == ours.f_blocks);
}

// A descriptor's link has the rights with which it was opened.
bool may_write_to(pid_t thread, const Store& store) {
  std::error_code gone;
  for (std::filesystem::directory_iterator link(fmt::format("/proc/{}/fd", thread), gone), end;
       link != end; link.increment(gone)) {
    struct stat status{};
    if (lstat(link->path().c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0 &&
        lies_in(link->path(), store))
      return true;
  }
  return false;
}

// Requests that are submitted name their files only in the process's memory.
bool is_writing_to(pid_t thread, const Store& store) {
  constexpr std::array<long, 5> kWrites{SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev,
                                        SYS_pwritev2};
  long call = 0;
  uint64_t file = 0;
  if (!(std::ifstream(fmt::format("/proc/{}/syscall", thread)) >> call >> std::hex >> file))
    return false;
  if (call == SYS_io_submit || call == SYS_io_uring_enter ||
      status_line(thread, "Name:\t").starts_with("iou-"))
    return may_write_to(thread, store);
  return std::ranges::count(kWrites, call) > 0 &&
         lies_in(fmt::format("/proc/{}/fd/{}", thread, file), store);
}

std::vector<pid_t> writers_to(pid_t process, const Store& store) {
  std::vector<pid_t> writers;
  for (const pid_t thread : threads_of(process)) {
    if (is_writing_to(thread, store)) writers.push_back(own_id_of(thread));
  }
  return writers;
}

}  // namespace

FreezeWatch::FreezeWatch(Timers& timers, BlockingCalls blocking, const FileDisk& disk,
                         Faults& faults, ProcessHandle process)
    : blocking_(blocking),
      disk_(disk),
      faults_(faults),
      process_(std::move(process)),
      look_(timers, [this] { look(); }) {
  faults_.awaits_memory = [this] {
    if (!look_.running() && !is_asking_) look_.start_in(kInterval);
  };
  faults_.awaits_memory();
}

FreezeWatch::~FreezeWatch() {
  faults_.awaits_memory = [] {};
  faults_.exempt({});
}

void FreezeWatch::look() {
  if (disk_.without_write_for() < kStalled) return follow({});
  is_asking_ = true;
  blocking_.fetch(
      [pid = process_.pid(), store = Store{disk_.device(), disk_.folder()}] {
        return writers_to(pid, store);
      },
      lifetime_.guard([this](std::vector<pid_t> writers) { follow(std::move(writers)); }));
}

void FreezeWatch::follow(std::vector<pid_t> writers) {
  is_asking_ = false;
  if (!writers.empty() || faults_.any_awaits_memory()) look_.start_in(kInterval);
  faults_.exempt(std::move(writers));
}

}  // namespace pagelend::pager

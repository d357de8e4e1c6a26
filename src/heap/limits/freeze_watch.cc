#include "heap/limits/freeze_watch.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <fstream>

namespace pagelend::pager {
namespace {

/// A disk that is merely busy ends some write sooner.
constexpr Duration kStalled = 5s;
constexpr Duration kInterval = 100ms;

bool is_writing_to(pid_t thread, dev_t device) {
  constexpr std::array<long, 5> kWrites{SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev,
                                        SYS_pwritev2};
  long call = 0;
  uint64_t file = 0;
  struct statx status{};
  return std::ifstream(fmt::format("/proc/{}/syscall", thread)) >> call >> std::hex >> file &&
         std::ranges::count(kWrites, call) > 0 &&
         statx(AT_FDCWD, fmt::format("/proc/{}/fd/{}", thread, file).c_str(), AT_STATX_DONT_SYNC, 0,
               &status) == 0 &&
         makedev(status.stx_dev_major, status.stx_dev_minor) == device;
}

std::vector<pid_t> writers_to(pid_t process, dev_t device) {
  std::vector<pid_t> writers;
  for (const pid_t thread : threads_of(process)) {
    if (is_writing_to(thread, device)) writers.push_back(own_id_of(thread));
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
      [pid = process_.pid(), device = disk_.device()] { return writers_to(pid, device); },
      lifetime_.guard([this](std::vector<pid_t> writers) { follow(std::move(writers)); }));
}

void FreezeWatch::follow(std::vector<pid_t> writers) {
  is_asking_ = false;
  if (!writers.empty() || faults_.any_awaits_memory()) look_.start_in(kInterval);
  faults_.exempt(std::move(writers));
}

}  // namespace pagelend::pager

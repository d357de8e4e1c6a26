#include "launch/memory_kills.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>

#include "os/machine_memory.h"
#include "swap/cgroup_files.h"

namespace pagelend {
namespace {

/// The kernel first writes its report, perhaps to a slow console.
constexpr Duration kTimeToKill = 1s;

}  // namespace

MemoryKills::MemoryKills() {
  const MachineMemory machine;
  if (machine.cgroups().empty()) return;
  const MemoryCgroup& own = machine.cgroups().back();
  v1_ = own.v1;
  file_ = own.path / (v1_ ? "memory.oom_control" : "memory.events.local");
  before_ = swap::read_entry(file_, "oom_kill");
}

void MemoryKills::listen() {
  notice_ = Fd(open(file_.c_str(), O_RDONLY | O_CLOEXEC));
  if (!notice_ || !v1_) return;
  const Fd control = std::exchange(notice_, Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)));
  write_word(file_.parent_path() / "cgroup.event_control",
             fmt::format("{} {}", notice_.get(), control.get()));
}

short MemoryKills::events() const { return v1_ ? POLLIN : POLLPRI; }

void MemoryKills::hear_notice() {
  std::array<char, 256> unused{};
  lseek(notice_.get(), 0, SEEK_SET);
  if (read(notice_.get(), unused.data(), unused.size()) < 0) notice_ = Fd();
  if (v1_) imminent_until_ = Time::clock::now() + kTimeToKill;
}

bool MemoryKills::any() const { return swap::read_entry(file_, "oom_kill") > before_; }

}  // namespace pagelend

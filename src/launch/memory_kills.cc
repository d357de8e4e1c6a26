#include "launch/memory_kills.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>

#include "os/cgroup_settings.h"

namespace pagelend {
namespace {

/// The kernel first writes its report, perhaps to a slow console.
constexpr Duration kTimeToKill = 1s;

}  // namespace

void MemoryKills::listen() {
  notice_ = Fd(open(cgroup_.kills_file().c_str(), O_RDONLY | O_CLOEXEC));
  if (!notice_ || !cgroup_.v1) return;
  const Fd control = std::exchange(notice_, Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)));
  write_word(cgroup_.path / "cgroup.event_control",
             fmt::format("{} {}", notice_.get(), control.get()));
}

short MemoryKills::events() const { return cgroup_.v1 ? POLLIN : POLLPRI; }

void MemoryKills::hear_notice() {
  std::array<char, 256> unused{};
  lseek(notice_.get(), 0, SEEK_SET);
  if (read(notice_.get(), unused.data(), unused.size()) < 0) notice_ = Fd();
  if (cgroup_.v1) imminent_until_ = Time::clock::now() + kTimeToKill;
}

bool MemoryKills::any() const { return cgroup_.kills() > before_; }

}  // namespace pagelend

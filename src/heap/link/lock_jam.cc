#include "heap/link/lock_jam.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <thread>

namespace pagelend::pager {
namespace {

constexpr Duration kJamTime = 50ms;

// The kernel has the lock while it clears the accessed bits of anonymous pages, which only guide
// its own swap. That is too brief in a small process. So a rival takes the holder's core from it
// now and then, which mostly leaves the lock taken for a whole time slice.
void keep_lock_busy(const ProcessHandle& process) try {
  const Fd file = process.open("clear_refs", O_WRONLY);
  const Time end = Time::clock::now() + kJamTime;
  cpu_set_t core{};
  CPU_SET(static_cast<size_t>(sched_getcpu()), &core);
  const std::jthread rival([&] {
    sched_setaffinity(0, sizeof core, &core);
    while (Time::clock::now() < end) continue;
  });
  const std::jthread locker([&] {
    sched_setaffinity(0, sizeof core, &core);
    while (write(file.get(), "2", 1) == 1 && Time::clock::now() < end) continue;
  });
} catch (const std::system_error&) {
  // No thread can be started at present, and the next event tries again.
  return;
}

}  // namespace

void LockJam::apply() {
  if (std::exchange(is_applied_, true)) return;
  blocking_.run([process = process_] { keep_lock_busy(process); },
                lifetime_.guard([this] { is_applied_ = false; }));
}

}  // namespace pagelend::pager

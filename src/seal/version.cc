#include "seal/version.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <mutex>
#include <thread>

#include "seal/file_system.h"

namespace pagelend {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

/// A ctime that is this old is not the present tick, even by a server's clock that is badly set.
constexpr nanoseconds kLongPast = 24h;

/// By this process, and never too long.
nanoseconds time_since_first_seen(const Version& version) {
  constexpr size_t kMostVersions = 4096;
  static std::mutex mutex;
  // Threads may outlast `exit`.
  static auto& seen = *new std::map<Version, std::chrono::steady_clock::time_point>;
  const std::scoped_lock lock(mutex);
  if (seen.size() == kMostVersions) seen.clear();
  const auto now = std::chrono::steady_clock::now();
  return now - seen.try_emplace(version, now).first->second;
}

}  // namespace

nanoseconds FileIdentity::age() const {
  return std::chrono::system_clock::now().time_since_epoch() - nanoseconds(ctime_ns);
}

nanoseconds FileIdentity::rest_of_tick() const { return std::min(tick() - age(), tick()); }

bool may_be_unfinished(const Version& version) {
  return version.file.age() < kLongPast && time_since_first_seen(version) < kLongestWriteBack;
}

Version present_version(int file) { return Version::of(settled_status(file)); }

bool still_has(int file, const Version& version) try {
  return present_version(file) == version;
} catch (const std::system_error&) {
  return false;
}

// The kernel gives a file lease only then. It ends with the descriptor. A writer that comes in that
// moment raises a signal, which must be one that ends no process.
void require_no_writer(int file) {
  const Fd own(must(open(name_in_proc(file).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK),
                    "the node cannot open it"));
  if (fcntl(own.get(), F_SETSIG, SIGURG) == 0 && fcntl(own.get(), F_SETLEASE, F_RDLCK) == 0) return;
  if (errno == EAGAIN) throw std::runtime_error(kOpenForWriting);
  must(-1, "the node cannot tell whether it is being written");
}

nanoseconds time_to_settle(const FileSystem& system, const Version& version) {
  if (version.file.age() >= kLongPast) return {};
  return system.has_true_ctime() && version.file.rest_of_tick() <= 0s ? 0s : version.file.tick();
}

// A writer that has it mapped already could change it later without changing its ctime.
void settle(int file, const Version& version, nanoseconds seen_for) {
  const FileSystem system(file);
  if (const nanoseconds tick = time_to_settle(system, version); tick > seen_for)
    std::this_thread::sleep_for(tick - std::max(seen_for, time_since_first_seen(version)));
  if (system.shows_every_writer()) require_no_writer(file);
  if (!still_has(file, version)) throw std::runtime_error("it has just changed");
}

}  // namespace pagelend

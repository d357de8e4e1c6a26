#include "files/mount/bound_files.h"

#include <algorithm>
#include <thread>

#include "files/mount/covered.h"

namespace pagelend::mount {
namespace {

/// A container's runtime may find a file long before it binds it.
constexpr Duration kRecent = 10s;
/// A search goes through all processes, so it gets about a hundredth of the time.
constexpr int kPausePerSearch = 100;
constexpr Duration kShortestPause = 100ms;
constexpr Duration kLongestPause = 3s;

}  // namespace

BoundFiles::BoundFiles(Inodes& inodes) : inodes_(inodes) {
  std::thread([this] {
    for (;;) {
      const Time began = Time::clock::now();
      follow_tables();
      std::this_thread::sleep_for(std::clamp<Duration>(
          (Time::clock::now() - began) * kPausePerSearch, kShortestPause, kLongestPause));
    }
  }).detach();
}

void BoundFiles::note_use(NodeId file, const Rights& caller) {
  const std::scoped_lock lock(mutex_);
  recent_[file] = {caller, Time::clock::now()};
}

void BoundFiles::follow_tables() {
  std::unique_lock lock(mutex_);
  std::map<NodeId, Use> recent = std::exchange(recent_, {});
  lock.unlock();
  if (recent.empty() && held_.empty()) return;
  const Time now = Time::clock::now();
  const BoundPaths bound;
  for (const NodeId file : std::exchange(held_, {})) {
    if (bound.has(inodes_.path_of(file))) {
      held_.insert(file);
    } else {
      inodes_.let_go(file);
    }
  }
  for (const auto& [file, use] : recent) {
    if (!bound.has(inodes_.path_of(file))) continue;
    try {
      const AsCaller acting(use.caller);
      inodes_.hold(file);
      held_.insert(file);
    } catch (const std::system_error&) {
      continue;  // Its name has gone already.
    }
  }
  std::erase_if(recent, [now](const auto& each) { return now - each.second.time > kRecent; });
  lock.lock();
  recent_.merge(recent);
}

}  // namespace pagelend::mount

#include "files/mount/moves.h"

#include <sys/utsname.h>

#include <cstring>

#include "os/processes.h"

namespace pagelend::mount {
namespace {

bool kernel_sends_stable_names() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(std::data(system.release), "6.14") >= 0;
}

Duration time_since_boot() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::ceil<Duration>(now.tv_sec * 1s + now.tv_nsec * 1ns);
}

}  // namespace

void Moves::begin(NodeId folder) {
  if (kernel_sends_stable_names()) return;
  const std::scoped_lock lock(mutex_);
  moves_[folder] = {};
}

// The name does not move before the first of them has its answer.
bool Moves::may_have_carried(NodeId folder, uint32_t thread) {
  if (const std::scoped_lock lock(mutex_); !moves_.contains(folder)) return false;
  const Duration start = stat_of_thread(static_cast<pid_t>(thread)).start;
  const std::scoped_lock lock(mutex_);
  const auto move = moves_.find(folder);
  if (move == moves_.end() || start > move->second.end) return false;
  return move->second.threads.insert(thread).second && move->second.threads.size() > 1;
}

void Moves::note_request(NodeId node, uint32_t thread) {
  const std::scoped_lock lock(mutex_);
  const auto move = moves_.find(node);
  if (move != moves_.end() && move->second.threads.contains(thread))
    move->second.end = std::min(move->second.end, time_since_boot());
}

void Moves::forget(NodeId node) {
  const std::scoped_lock lock(mutex_);
  moves_.erase(node);
}

}  // namespace pagelend::mount

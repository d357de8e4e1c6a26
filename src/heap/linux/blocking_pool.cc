#include "heap/linux/blocking_pool.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

namespace pagelend::pager {
namespace {

/// NFS and FUSE answer this without their server, but not every file system does.
dev_t device_of(int file) {
  struct statx status{};
  if (file < 0 || statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) return 0;
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

}  // namespace

void BlockingPool::run(uid_t user, std::function<void()> work, std::function<void()> done,
                       Place place, size_t descriptors) {
  Lane& lane = lanes_.try_emplace(user, loop_.timers()).first->second;
  const auto errand = lane.unfinished.insert(
      lane.unfinished.end(), {descriptors_.overdraw(user, descriptors), std::move(done)});
  const auto finish = lifetime_.guard([this, user, &lane, errand] {
    if (const auto then = std::exchange(errand->done, {})) then();
    lane.unfinished.erase(errand);
    if (lane.unfinished.empty()) lanes_.erase(user);
  });
  // The loop joins an idle lane's threads, so whatever `work` holds is closed first.
  auto call = [&loop = loop_, work = std::move(work), finish]() mutable {
    std::exchange(work, nullptr)();
    loop.post(finish);
  };
  lane.workers.run([&lane, place, call = std::move(call)]() mutable {
    const dev_t device = place.device != 0 ? place.device : device_of(place.file);
    device == 0 ? call() : lane.call_in_turn(device, std::move(call));
  });
}

void BlockingPool::Lane::call_in_turn(dev_t device, std::function<void()> call) {
  std::unique_lock lock(mutex);
  Queue& queue = queues[device];
  queue.calls.push_back(std::move(call));
  if (queue.threads == kThreads) return;
  for (++queue.threads; !queue.calls.empty(); lock.lock()) {
    const std::function<void()> next = std::move(queue.calls.front());
    queue.calls.pop_front();
    lock.unlock();
    next();
  }
  if (--queue.threads == 0) queues.erase(device);
}

}  // namespace pagelend::pager

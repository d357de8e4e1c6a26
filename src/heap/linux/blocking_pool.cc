#include "heap/linux/blocking_pool.h"

namespace pagelend::pager {

void BlockingPool::run(uid_t user, std::function<void()> work, std::function<void()> done,
                       size_t descriptors) {
  Lane& lane = lanes_.try_emplace(user, loop_.timers()).first->second;
  const auto errand = lane.unfinished.insert(
      lane.unfinished.end(), {descriptors_.overdraw(user, descriptors), std::move(done)});
  const auto finish = lifetime_.guard([this, user, &lane, errand] {
    if (const auto then = std::exchange(errand->done, {})) then();
    lane.unfinished.erase(errand);
    if (lane.unfinished.empty()) lanes_.erase(user);
  });
  lane.workers.run([&loop = loop_, work = std::move(work), finish] {
    work();
    loop.post(finish);
  });
}

}  // namespace pagelend::pager

#include "store/rebuilds.h"

namespace pagelend {
namespace {

constexpr Duration kCost = 3us;
constexpr size_t kMostAtOnce = 4;

}  // namespace

void Rebuild::run() {
  Patch unpacked;
  if (!patch.empty()) unpacked = Patch::unpack(patch);
  for (const size_t word : unpacked.words) __builtin_prefetch(&fetched.bytes[word * kWordBytes]);
  const Words patched = unpacked.differing_from(fetched.bytes);
  unpacked.write_to(fetched.own_bytes);
  const Sketcher::Result rebuilt = (*sketcher)(fetched.bytes);
  watch.clear();
  if (!patch.empty() && rebuilt.mac != unpacked.check.mac) return;
  for (const Bytes part : {std::as_bytes(std::span(&rebuilt.sketch, 1)), patched.bytes()})
    watch.insert(watch.end(), part.begin(), part.end());
}

Rebuilds::Rebuilds(WorkerPool& workers, PageBuffers& buffers)
    : workers_(workers), buffers_(buffers) {
  workers_.add(*this);
}

Rebuild* Rebuilds::vacancy(Rebuild::Client& client, const Fetched& fetched) {
  // Other bytes may lie in a buffer that another waiter holds too.
  const bool may_change = !fetched.own_bytes.empty() || fetched.outcome == Outcome::local;
  const bool may_go = may_change && fetched.frame == nullptr && workers_.takes(kCost, false);
  Task* task = may_go ? ring_.vacancy() : nullptr;
  if (task == nullptr) return nullptr;
  task->buffer = buffers_.hold(fetched.bytes);
  if (!task->buffer) return nullptr;
  task->client = &client;
  task->fetched = fetched;
  task->fetched.bytes = task->fetched.own_bytes = {task->buffer.get(), kPageBytes};
  ++uncollected_;
  return task;
}

void Rebuilds::withdraw(const Rebuild::Client& client) {
  for (size_t of_others = 0; of_others < uncollected_;) {
    if (!run_one()) std::this_thread::yield();
    of_others = 0;
    ring_.collect([&](Task& task) {
      const bool is_its = task.client == &client;
      is_its ? --uncollected_ : ++of_others;
      if (is_its) task = {};
      return is_its;
    });
  }
}

bool Rebuilds::run_one() {
  std::array<Task*, kMostAtOnce> room{};
  const std::span<Task*> tasks = ring_.take(room);
  for (Task* task : tasks) {
    task->run();
    ring_.finish(*task);
  }
  return !tasks.empty();
}

bool Rebuilds::collect() {
  ring_.collect([](const Task& task) {
    bring_into_cache(task.watch);
    return false;
  });
  ring_.collect([this](Task& task) {
    task.client->rebuilt(task);
    task.buffer.reset();
    --uncollected_;
    return true;
  });
  return !ring_.empty();
}

}  // namespace pagelend

#include "seal/checker.h"

namespace pagelend {
namespace {

constexpr size_t kThreads = 4;
/// Hashing this many takes about as long as waking a thread and being woken by it.
constexpr size_t kPagesInBatch = 8;

}  // namespace

void Checker::check(std::shared_ptr<const Seal> seal, std::vector<PageRead> pages, Done done) {
  const auto known = [&](const PageRead& page) { return matched_.contains(*seal, page); };
  if (pages.size() < kPagesInBatch && std::ranges::all_of(pages, known)) {
    std::vector verdicts(pages.size(), Seal::Verdict::matches);
    return done(std::move(pages), std::move(verdicts));
  }
  const dev_t device = seal->device();
  Batch& batch = gathering_[device];
  batch.pages += pages.size();
  batch.tasks.push_back({std::move(seal), std::move(pages), std::move(done)});
  if (batch.pages >= kPagesInBatch) return start(device);
  start_all_.soon();
}

// Long reads are for lenders or for streams, and are seldom made again soon.
void Checker::finish(Task& task) {
  for (size_t i = 0; i < task.pages.size() && task.pages.size() < kPagesInBatch; ++i) {
    if (task.verdicts[i] == Seal::Verdict::matches) matched_.add(*task.seal, task.pages[i]);
  }
  task.done(std::move(task.pages), std::move(task.verdicts));
}

void Checker::start_all() {
  while (!gathering_.empty()) start(gathering_.begin()->first);
}

void Checker::start(dev_t device) {
  const auto batch =
      running_.insert(running_.end(), std::move(gathering_.extract(device).mapped()));
  const auto finish_all = lifetime_.guard([this, batch] {
    std::vector<Task> tasks = std::move(batch->tasks);
    running_.erase(batch);
    for (Task& task : tasks) finish(task);
  });
  workers_.try_emplace(device, loop_.timers(), kThreads, kUsersFilesThread)
      .first->second.run([this, &tasks = batch->tasks, finish_all] {
        for (Task& task : tasks) task.verdicts = task.seal->check(task.pages);
        loop_.post(finish_all);
      });
}

}  // namespace pagelend

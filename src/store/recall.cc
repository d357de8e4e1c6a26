#include "store/recall.h"

#include <algorithm>

namespace pagelend {

void Recall::start(const std::vector<PageIndex>& slots, Backing::ReadDone done) {
  const auto place = tasks_.emplace(tasks_.end());
  const auto task = *place = std::make_shared<Task>(timers_, [this, place] {
    const std::shared_ptr<Task> due = std::move(*place);
    tasks_.erase(place);
    read_the_rest(*due);
  });
  for (const PageIndex slot : slots) task->pages.push_back({slot, memory_.take_frame()});
  task->unanswered = slots.size();
  task->done = std::move(done);
  task->timer.start_in(kPatience);
  for (size_t which = 0; which < slots.size(); ++which) ask_lender(task, which);
}

void Recall::ask_lender(const std::shared_ptr<Task>& task, size_t which) {
  const PageIndex slot = task->pages[which].index;
  pages_.fetch(slot, Urgency::guess,
               lifetime_.guard([this, weak = std::weak_ptr(task), which, slot](const Fetched& got) {
                 Frame copy;
                 if (const auto waiting = weak.lock()) {
                   PageRead& page = waiting->pages[which];
                   page.intact = !got.bytes.empty() || got.outcome == Outcome::superseded;
                   std::copy(got.bytes.begin(), got.bytes.end(), page.frame.bytes().begin());
                   copy = page.frame;
                   if (--waiting->unanswered == 0) waiting->timer.soon();
                 }
                 // The owner takes a fetched page to be resident again, and may free its copy.
                 if (!got.bytes.empty()) pages_.evicted(slot, copy, 0);
               }));
}

void Recall::read_the_rest(Task& task) {
  std::vector<PageRead> found;
  std::vector<PageRead> missing;
  for (PageRead& page : task.pages) (page.intact ? found : missing).push_back(std::move(page));
  if (missing.empty()) {
    task.done(std::move(found));
    return;
  }
  backing_.read(std::move(missing), precedence_,
                lifetime_.guard([found = std::move(found),
                                 done = std::move(task.done)](std::vector<PageRead> read) {
                  read.insert(read.end(), found.begin(), found.end());
                  done(std::move(read));
                }));
}

}  // namespace pagelend

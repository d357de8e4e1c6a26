#include "jobs/fork_latch.h"

#include "heap/linux/proc_threads.h"
#include "heap/paging/loader.h"

namespace pagelend::pager {

ForkLatch::ForkLatch(EventLoop& loop, BlockingCalls blocking, JobStatus& status,
                     ProcessHandle process, Userfault userfault, Userfault& pages,
                     InheritedLatches& children)
    : blocking_(blocking),
      status_(status),
      process_(std::move(process)),
      userfault_(std::move(userfault)),
      pages_(pages),
      children_(children),
      finish_inspections_(loop.timers(), [this] { finish_inspections(); }),
      watch_(loop, userfault_.fd(), EPOLLIN, [this](uint32_t events) {
        (events & EPOLLERR) != 0 ? status_.fail(kTampered) : let_pass();
      }) {}

// A fork marks both userfaultfds before it unlocks the mappings. The program's only thread cannot
// overtake itself, although it may have gone on to a fork before we look.
void ForkLatch::settle() {
  if (!order_.is_unsettled() && records_.empty()) return;
  if (!pages_.has_event()) {
    order_.calm();
  } else if (!userfault_.has_event() || (order_.has_recent() && has_one_thread())) {
    order_.no_fork_is_late();
  }
  follow_doubts();
}

void ForkLatch::inherit_doubts(const kept::Estate::Node& job, int32_t latch) {
  ForkDoubts doubts;
  for (const auto& doubt : job.all<kept::ForkDoubt>()) {
    if (doubt->latch != latch) continue;
    (doubt->is_unknown ? doubts.unknown : doubts.perhaps_unmapped)
        .push_back({{doubt->start, doubt->end}});
  }
  order_.inherit(std::move(doubts));
  follow_doubts();
}

void ForkLatch::follow_doubts() {
  ForkDoubts doubts = order_.all_doubts();
  if (doubts == kept_doubts_) return;
  std::vector<kept::Record<kept::ForkDoubt>> records;
  for (const bool is_unknown : {true, false}) {
    for (const DoubtedRange& doubt : is_unknown ? doubts.unknown : doubts.perhaps_unmapped) {
      records.emplace_back(status_.record(),
                           kept::ForkDoubt{fd(), is_unknown, doubt.range.start, doubt.range.end});
    }
  }
  records_ = std::move(records);
  kept_doubts_ = std::move(doubts);
}

void ForkLatch::hold() {
  if (order_.has_recent() && has_one_thread()) order_.no_fork_is_late();
  order_.forked();
  ++held_;
  follow_doubts();
}

bool ForkLatch::has_one_thread() const {
  return process_.look([pid = process_.pid()](pid_t agent) {
    return has_one_thread_beside(pid, agent) && !shares_memory(pid, agent);
  });
}

// smaps walks all page tables, which takes long in a large process.
void ForkLatch::inspect(bool reads_mappings, Inspected done) {
  auto finish = [this, doubts = order_.take_doubts(),
                 done = std::move(done)](const std::vector<KernelMapping>& mappings) {
    inspected_.emplace_back(doubts, [=] { done(mappings, *doubts); });
    finish_inspections();
  };
  if (!reads_mappings) return finish({});
  blocking_.fetch([process = process_] { return read_mappings(process, "smaps"); },
                  lifetime_.guard(std::move(finish)));
}

void ForkLatch::finish_inspections() {
  if (pages_.has_event()) return finish_inspections_.start_in(kRetryDelay);
  order_.calm();
  if (std::ranges::any_of(inspected_, [](const auto& each) { return each.first->is_undecided(); }))
    return finish_inspections_.start_in(kRetryDelay);
  for (const auto& [doubts, finish] : std::exchange(inspected_, {})) {
    finish();
    end_hold();
  }
}

std::shared_ptr<void> ForkLatch::keep_closed() {
  ++held_;
  return {this, lifetime_.guard([](ForkLatch* latch) { latch->end_hold(); })};
}

void ForkLatch::end_hold() {
  if (--held_ == 0) watch_.set_events(EPOLLIN);
  follow_doubts();
  if (held_ == 0 && opened_) std::exchange(opened_, {})();
}

void ForkLatch::when_open(std::function<void()> done) {
  held_ == 0 ? done() : void(opened_ = std::move(done));
}

void ForkLatch::let_pass() {
  if (held_ > 0) return watch_.set_events(0);
  std::array<uffd_msg, 8> room{};
  for (const uffd_msg& message : userfault_.read(room)) {
    if (message.event != UFFD_EVENT_FORK) continue;
    children_.add(Fd(static_cast<int>(message.arg.fork.ufd)));
  }
}

}  // namespace pagelend::pager

#include "pager/fork_gate.h"

namespace pagelend::pager {
namespace {

Userfault watching(Fd fresh, Range page) {
  Userfault userfault(std::move(fresh));
  const bool works = userfault.enable() && (userfault.watch(page) || userfault.is_dead());
  must(works ? 0 : -1, "its userfaultfd does not work");
  return userfault;
}

}  // namespace

ForkGate::ForkGate(JobContext& job, pid_t pid, Fd userfault, uintptr_t page)
    : job_(job),
      pid_(pid),
      userfault_(watching(std::move(userfault), {page, page + kHalfBytes})),
      page_{page, page + kHalfBytes},
      watch_(job.node.loop, userfault_.fd(), EPOLLIN, [this](uint32_t events) {
        (events & EPOLLERR) != 0 ? job_.fail(kTampered) : let_pass();
      }) {}

// smaps walks all page tables, which takes long in a large process.
void ForkGate::inspect(std::function<void(const std::vector<KernelMapping>&)> done) {
  const auto mappings = std::make_shared<std::vector<KernelMapping>>();
  job_.node.errands.run(
      job_.user, [mappings, pid = pid_] { *mappings = read_mappings(pid, "smaps"); },
      lifetime_.guard([this, mappings, done = std::move(done)] {
        done(*mappings);
        if (--held_ == 0) watch_.set_events(EPOLLIN);
      }));
}

// The child makes a gate of its own on the same page.
void ForkGate::let_pass() {
  if (held_ > 0) return watch_.set_events(0);
  std::array<uffd_msg, 8> room{};
  for (const uffd_msg& message : userfault_.read(room)) {
    if (message.event != UFFD_EVENT_FORK) continue;
    Userfault(Fd(static_cast<int>(message.arg.fork.ufd))).unwatch(page_);
  }
}

}  // namespace pagelend::pager

#include "ahead/prefetch/runners.h"

#include <fcntl.h>

namespace pagelend::pager {
namespace {

constexpr Duration kLongestDeath = 2s;

}  // namespace

int Runners::presence() {
  return (marks_ ? *marks_ : marks_.emplace(parts_.slicer, parts_.space)).fd();
}

// A raw call could map memory where a runner reads or stores, so a process that may make one gets
// none. Its scout then finds the socket closed.
uint32_t Runners::start_runner(int socket) {
  const auto start =
      [this, number = ++last_number_,
       end = std::make_shared<Fd>(fcntl(socket, F_DUPFD_CLOEXEC, 0))](CodeSearch::Found found) {
        if (!found.lacks_calls || !*end) return;
        parts_.agent.channel().send(
            {.kind = job::Kind::start_runner, .process = found.loads, .number = number}, {},
            end->get());
      };
  parts_.agent.code().search(lines::Calls::remapping, lifetime_.guard(start));
  return last_number_;
}

void Runners::runner_started(uint32_t number, pid_t thread, int socket) {
  std::erase_if(runners_, [&](const Runner& each) {
    return each.thread == thread || each.forgotten_at < parts_.slicer.timers().now();
  });
  ++counts_.runners;
  runners_.push_back({number, thread, socket});
}

void Runners::end_runner(uint32_t number) {
  parts_.agent.channel().send({.kind = job::Kind::end_runner, .number = number});
  const auto runner = std::ranges::find(runners_, number, &Runner::number);
  if (runner == runners_.end()) return;
  runner->socket = -1;
  runner->forgotten_at = parts_.slicer.timers().now() + kLongestDeath;
}

// If a thread of the program has got a dead runner's id, it faults again until that is forgotten.
bool Runners::turns_away(const Fault& fault) {
  const auto runner = std::ranges::find(runners_, fault.thread, &Runner::thread);
  if (runner == runners_.end() || runner->forgotten_at < parts_.slicer.timers().now()) return false;
  ++counts_.runner_faults;
  if (marks_) marks_->doubt(fault.address);
  if (send(runner->socket, "", 1, MSG_DONTWAIT | MSG_NOSIGNAL) > 0) return true;
  // A runner reads nothing, so its socket is full after some hundreds of these.
  shutdown(runner->socket, SHUT_RDWR);
  job_pages_.wake(fault.address);
  return true;
}

}  // namespace pagelend::pager

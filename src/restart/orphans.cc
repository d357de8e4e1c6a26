#include "restart/orphans.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <list>
#include <thread>

#include "heap/linux/marked_processes.h"
#include "heap/linux/userfault.h"

namespace pagelend::holder {
namespace {

using pager::Userfault;

/// A keeper says why it kills, and being killed is better than SIGBUS. So each gets this long.
constexpr Duration kTimeToDie = 1s;
constexpr Duration kLookInterval = 10ms;
constexpr Duration kRefusalInterval = 100ms;

// The daemon may have died between getting one and enabling it. That watches nothing, and never
// counts as dead.
bool was_never_enabled(const Userfault& userfault) {
  pollfd state{.fd = userfault.fd(), .events = POLLIN};
  return (fcntl(state.fd, F_GETFL) & O_NONBLOCK) != 0 && poll(&state, 1, 0) == 1 &&
         (state.revents & POLLERR) != 0;
}

bool any_lives(std::list<Userfault>& userfaults) {
  std::erase_if(userfaults, std::mem_fn(&Userfault::is_dead));
  return !userfaults.empty();
}

void await_deaths(std::list<Userfault>& userfaults) {
  for (const Time end = Time::clock::now() + kTimeToDie;
       any_lives(userfaults) && Time::clock::now() < end;) {
    std::this_thread::sleep_for(kLookInterval);
  }
}

}  // namespace

Orphans::Orphans(const kept::Estate& estate) {
  for (const auto& found : estate.root().all<kept::Job>()) {
    // One job's trouble must not cost the others their holder, so this does not throw.
    ucred keeper{};
    socklen_t bytes = sizeof keeper;
    if (getsockopt(found->descriptors[0], SOL_SOCKET, SO_PEERCRED, &keeper, &bytes) != 0) continue;
    Job job{{found->token[0], found->token[1]}, keeper.uid};
    for (const auto& process : found.all<kept::Process>())
      job.userfaultfds.insert(process->descriptors[0]);
    jobs_.push_back(std::move(job));
  }
}

void Orphans::end(const std::set<int>& userfaultfds) const {
  std::list<Userfault> living;
  for (const int each : userfaultfds) living.emplace_back(Fd(each));
  std::erase_if(living, was_never_enabled);
  await_deaths(living);
  for (const Job& job : jobs_) {
    const auto is_its = [&](const Userfault& each) { return job.userfaultfds.contains(each.fd()); };
    if (std::ranges::any_of(living, is_its)) pager::kill_all_marked(job.token, job.user);
  }
  for (await_deaths(living); any_lives(living); std::this_thread::sleep_for(kRefusalInterval)) {
    for (Userfault& each : living) {
      for (Fd& child : each.refuse_faults()) living.emplace_front(std::move(child));
    }
  }
}

}  // namespace pagelend::holder

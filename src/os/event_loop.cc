#include "os/event_loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>

namespace pagelend {

EventLoop::EventLoop()
    : epoll_(must(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wake_(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  refresh_time();
}

Time EventLoop::refresh_time() {
  timers_.set_time(std::chrono::steady_clock::now());
  return timers_.now();
}

void EventLoop::run() {
  prctl(PR_SET_TIMERSLACK, 1UL);  // The default of 50 µs is a third of a round trip.
  const Watch posted(*this, wake_.get(), EPOLLIN, [this](uint32_t) { run_posted(); });
  stopped_ = false;
  while (!stopped_) turn();
}

void EventLoop::turn() {
  const Time now = refresh_time();
  const Time deadline = now < polling_.until() ? now : std::max(now, timers_.next_deadline());
  if (deadline > now || !deputy_.on_duty()) deputy_.finish();
  const Duration wait = deadline - now;
  const timespec timeout{.tv_sec = wait / 1s, .tv_nsec = (wait % 1s).count()};
  std::array<epoll_event, 64> events;  // NOLINT(*-member-init): the kernel fills it.
  const int count = epoll_pwait2(epoll_.get(), events.data(), events.size(),
                                 deadline == kNever ? nullptr : &timeout, nullptr);
  // A process that was stopped reads what arrived meanwhile before it lets any deadline pass.
  if (count < 0 && errno == EINTR) return;
  if (count == 0) deputy_.help();
  for (const epoll_event& event :
       std::span(events).first(static_cast<size_t>(must(count, "epoll_pwait2")))) {
    const auto found = handlers_.find(uint64_t{event.data.u64});
    if (found == handlers_.end()) continue;
    const std::shared_ptr<Handler> handler = found->second;
    refresh_time();
    (*handler)(event.events);
  }
  refresh_time();
  timers_.fire_due();
}

void EventLoop::post(std::function<void()> task) {
  const std::scoped_lock lock(posted_mutex_);
  if (posted_.empty()) eventfd_write(wake_.get(), 1);
  posted_.push_back(std::move(task));
}

void EventLoop::run_posted() {
  std::vector<std::function<void()>> tasks;
  {
    const std::scoped_lock lock(posted_mutex_);
    eventfd_t ignored = 0;
    eventfd_read(wake_.get(), &ignored);
    tasks.swap(posted_);
  }
  for (const auto& task : tasks) task();
}

Watch::Watch(EventLoop& loop, int fd, uint32_t events, std::function<void(uint32_t)> handler)
    : loop_(loop), fd_(fd), id_(++loop.last_watch_), events_(events) {
  epoll_event event{.events = events, .data = {.u64 = id_}};
  must(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, fd, &event), "cannot watch a descriptor");
  loop_.handlers_.emplace(id_, std::make_shared<EventLoop::Handler>(std::move(handler)));
}

Watch::~Watch() {
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, fd_, nullptr);
  loop_.handlers_.erase(id_);
}

void Watch::set_events(uint32_t events) {
  if (std::exchange(events_, events) == events) return;
  epoll_event event{.events = events, .data = {.u64 = id_}};
  must(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_MOD, fd_, &event), "cannot watch a descriptor");
}

}  // namespace pagelend

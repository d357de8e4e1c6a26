#include "os/event_loop.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

namespace pagelend {
namespace {

// Before Linux 5.11, epoll counts only milliseconds.
int await_events(int epoll, std::span<epoll_event> events, const timespec* timeout) {
  const auto room = static_cast<int>(events.size());
  const int count = epoll_pwait2(epoll, events.data(), room, timeout, nullptr);
  if (count >= 0 || errno != ENOSYS) return count;
  pollfd ready{epoll, POLLIN};
  return ppoll(&ready, 1, timeout, nullptr) < 0 ? -1 : epoll_wait(epoll, events.data(), room, 0);
}

}  // namespace

EventLoop::EventLoop()
    : epoll_(must(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wake_(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  refresh_time();
}

Time EventLoop::refresh_time() {
  timers_.work_until(std::chrono::steady_clock::now());
  return timers_.now();
}

void EventLoop::run() {
  const int slack = prctl(PR_GET_TIMERSLACK);
  prctl(PR_SET_TIMERSLACK, 1UL);  // The default of 50 µs is a third of a round trip.
  const Watch posted(*this, wake_.get(), EPOLLIN, [this](uint32_t) { run_posted(); });
  stopped_ = false;
  while (!stopped_) turn();
  prctl(PR_SET_TIMERSLACK, static_cast<unsigned long>(slack));
}

void EventLoop::turn() {
  const Time now = refresh_time();
  const Time deadline = now < polling_.until() ? now : std::max(timers_.next_deadline(), now);
  const Duration wait = deadline - now;
  const timespec timeout{.tv_sec = wait / 1s, .tv_nsec = (wait % 1s).count()};
  const int count = await_events(epoll_.get(), events_, deadline == kNever ? nullptr : &timeout);
  // A process that was stopped reads what arrived meanwhile before it lets any deadline pass.
  if (count < 0 && errno == EINTR) return;
  timers_.set_time(std::chrono::steady_clock::now());
  ready_ = std::span(events_).first(static_cast<size_t>(must(count, "epoll_pwait2")));
  for (; !ready_.empty(); ready_ = ready_.subspan(1)) {
    const epoll_event event = ready_.front();
    if (event.data.ptr == nullptr) continue;
    const auto handler = static_cast<Watch*>(event.data.ptr)->handler_;
    (*handler)(event.events);
    refresh_time();
  }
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
    : loop_(loop),
      fd_(fd),
      handler_(std::make_shared<Handler>(std::move(handler))),
      events_(events) {
  epoll_event event{.events = events, .data = {.ptr = this}};
  must(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, fd, &event), "cannot watch a descriptor");
}

Watch::~Watch() {
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, fd_, nullptr);
  for (epoll_event& event : loop_.ready_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

void Watch::set_events(uint32_t events) {
  if (std::exchange(events_, events) == events) return;
  epoll_event event{.events = events, .data = {.ptr = this}};
  must(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_MOD, fd_, &event), "cannot watch a descriptor");
}

}  // namespace pagelend

#include "ahead/lines/line_thread.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include "os/time_slice.h"
#include "os/without_signals.h"

namespace pagelend::pager {
namespace {

Time now() { return Time::clock::now(); }

Fd open_bell() { return Fd(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")); }

void silence(const Fd& bell) {
  eventfd_t ignored = 0;
  eventfd_read(bell.get(), &ignored);
}

}  // namespace

LineThread::LineThread(EventLoop& loop, LineShard& shard, std::function<void()> rung)
    : shard_(shard),
      bell_(open_bell()),
      loops_bell_(open_bell()),
      watch_(loop, loops_bell_.get(), EPOLLIN,
             [this, rung = std::move(rung)](uint32_t /*events*/) {
               silence(loops_bell_);
               has_rung_ = false;
               rung();
             }),
      thread_(without_signals([this] { return std::jthread([this] { run(); }); })) {}

LineThread::~LineThread() {
  is_dismissed_ = true;
  kick();
}

void LineThread::kick() {
  if (state_.exchange(State::kicked) == State::asleep) eventfd_write(bell_.get(), 1);
}

void LineThread::run() {
  pthread_setname_np(pthread_self(), "lines");
  prctl(PR_SET_TIMERSLACK, 1UL);
  ask_for_precedence();
  for (Crowding crowding; !is_dismissed_;) {
    const Time time = now();
    const LineShard::Stepped stepped = shard_.step(time);
    if (stepped.must_ring && !has_rung_.exchange(true)) eventfd_write(loops_bell_.get(), 1);
    await(stepped, crowding.is_quiet(time));
    state_.exchange(State::awake);
  }
}

// Seats have no bell, so it looks at them by the clock, or all the time while cores are idle.
void LineThread::await(const LineShard::Stepped& stepped, bool may_poll) {
  const Duration wait = std::min<Duration>(stepped.link.until - now(),
                                           stepped.is_listening ? LineShard::kLookInterval : 1h);
  State awake = State::awake;
  if (wait <= 0ns ||
      (stepped.is_listening ? may_poll : !state_.compare_exchange_strong(awake, State::asleep))) {
    return;
  }
  std::array<pollfd, 2> watched{{{bell_.get(), POLLIN}, {stepped.link.descriptor, POLLIN}}};
  const timespec most{wait / 1s, wait % 1s / 1ns};
  ppoll(watched.data(), watched.size(), &most, nullptr);
  if (watched[0].revents != 0) silence(bell_);
}

}  // namespace pagelend::pager

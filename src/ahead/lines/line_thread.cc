#include "ahead/lines/line_thread.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <thread>

#include "os/time_slice.h"
#include "os/without_signals.h"

namespace pagelend::pager {
namespace {

/// A step takes a tenth of this.
constexpr Duration kLongestFarewell = 2ms;

Time now() { return Time::clock::now(); }

Fd open_bell() { return Fd(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")); }

void silence(const Fd& bell) {
  eventfd_t ignored = 0;
  eventfd_read(bell.get(), &ignored);
}

}  // namespace

struct LineThread::Work {
  /// A thread that only naps counts as awake.
  enum class State : uint8_t { awake, kicked, asleep };

  Work(Timers& timers, std::shared_ptr<LineShard> shard)
      : shard(std::move(shard)), look(timers, [this] { end_if_over(); }) {}

  void run() {
    pthread_setname_np(pthread_self(), "lines");
    prctl(PR_SET_TIMERSLACK, 1UL);
    ask_for_precedence();
    for (Crowding crowding; !is_dismissed; state.exchange(State::awake)) {
      const Time time = now();
      const LineShard::Stepped stepped = shard->step(time);
      if (stepped.must_ring && !has_rung.exchange(true)) eventfd_write(loops_bell.get(), 1);
      await(stepped, crowding.is_quiet(time));
    }
    is_over = true;
  }

  // Seats have no bell, so it looks at them by the clock, or all the time while cores are idle.
  void await(const LineShard::Stepped& stepped, bool may_poll) {
    const Duration wait = std::min<Duration>(stepped.link.until - now(),
                                             stepped.is_listening ? LineShard::kLookInterval : 1h);
    State awake = State::awake;
    if (wait <= 0ns ||
        (stepped.is_listening ? may_poll : !state.compare_exchange_strong(awake, State::asleep))) {
      return;
    }
    std::array<pollfd, 2> watched{{{bell.get(), POLLIN}, {stepped.link.descriptor, POLLIN}}};
    const timespec most{wait / 1s, wait % 1s / 1ns};
    ppoll(watched.data(), watched.size(), &most, nullptr);
    if (watched[0].revents != 0) silence(bell);
  }

  void end_if_over() { is_over ? self.reset() : look.start_in(kLongestFarewell); }

  std::shared_ptr<LineShard> shard;
  Fd bell = open_bell();
  Fd loops_bell = open_bell();
  std::atomic<State> state = State::awake;
  std::atomic<bool> has_rung = false;
  std::atomic<bool> is_dismissed = false;
  std::atomic<bool> is_over = false;
  /// With these it outlasts its LineThread, and is still destroyed on the loop.
  std::shared_ptr<Work> self;
  Timer look;
};

LineThread::LineThread(EventLoop& loop, std::shared_ptr<LineShard> shard,
                       std::function<void()> rung)
    : work_(std::make_shared<Work>(loop.timers(), std::move(shard))),
      watch_(loop, work_->loops_bell.get(), EPOLLIN,
             [this, rung = std::move(rung)](uint32_t /*events*/) {
               silence(work_->loops_bell);
               work_->has_rung = false;
               rung();
             }) {
  without_signals([this] { std::thread(&Work::run, work_.get()).detach(); });
}

LineThread::~LineThread() {
  work_->is_dismissed = true;
  kick();
  for (const Time end = now() + kLongestFarewell; !work_->is_over && now() < end;)
    std::this_thread::sleep_for(20us);
  work_->self = work_;
  work_->end_if_over();
}

void LineThread::kick() {
  if (work_->state.exchange(Work::State::kicked) == Work::State::asleep)
    eventfd_write(work_->bell.get(), 1);
}

}  // namespace pagelend::pager

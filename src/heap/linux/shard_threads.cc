#include "heap/linux/shard_threads.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <csignal>
#include <thread>

#include "os/time_slice.h"

namespace pagelend::pager {
namespace {

/// A sleeping core takes a quarter of a round trip to wake, and costs whoever wakes it 10 µs. So a
/// shard stays awake for this long after its last page, while the machine has cores to spare.
constexpr Duration kLingering = 200us;
/// Its rings, its stack, and its link's buffers as far as they are used.
constexpr size_t kPagesOfThread = (size_t{1} << 20U) / kPageBytes;
/// Whoever has asked for the room comes back for it sooner.
constexpr Duration kKeptSpare = 100ms;
/// All take at most this part of the node's memory.
constexpr size_t kPart = 32;
constexpr size_t kForcedPart = 8;
/// At the daemon's exit, for all steps to end.
constexpr Duration kLongestFarewell = 100ms;

Time now() { return Time::clock::now(); }

Fd open_bell() { return Fd(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")); }

void silence(const Fd& bell) {
  eventfd_t ignored = 0;
  eventfd_read(bell.get(), &ignored);
}

}  // namespace

class ShardThreads::Thread {
 public:
  /// Throws std::system_error.
  Thread(const std::string& name, std::shared_ptr<ShardCommons> commons,
         std::unique_ptr<ShardLink> link, std::shared_ptr<const Fd> loops_bell)
      : shard(std::move(commons), std::move(link), now), loops_bell_(std::move(loops_bell)) {
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    const std::shared_ptr<void> restore(
        nullptr, [&](void* /*none*/) { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
    thread_ = std::jthread([this, name] { run(name); });
  }

  void kick() {
    if (state_.exchange(State::kicked) == State::asleep) eventfd_write(bell_.get(), 1);
  }

  Shard shard;
  /// It is empty once the thread has been dismissed.
  std::function<void()> rung;
  std::atomic<bool> is_dismissed = false;
  std::atomic<bool> has_rung = false;
  std::atomic<bool> is_over = false;

 private:
  enum class State : uint8_t { awake, kicked, asleep };

  void run(const std::string& name) {
    pthread_setname_np(pthread_self(), name.c_str());
    prctl(PR_SET_TIMERSLACK, 1UL);
    ask_for_precedence();
    Crowding crowding;
    Time polls_until{};
    for (Shard::Lanes readable = 0; !is_dismissed;) {
      const Shard::Stepped stepped = shard.step(readable, now() < polls_until);
      if (stepped.must_ring && !has_rung.exchange(true)) eventfd_write(loops_bell_->get(), 1);
      if (const Time time = now(); stepped.is_busy)
        polls_until = crowding.is_quiet(time) ? time + kLingering : Time();
      readable = await(stepped, stepped.link.until == kNever ? Time() : polls_until);
    }
    is_over = true;
    eventfd_write(loops_bell_->get(), 1);
  }

  // It returns when the next step is due.
  Shard::Lanes await(const Shard::Stepped& stepped, Time polls_until) {
    const auto& lanes = shard.commons().lanes;
    std::array<pollfd, job::kMostLanes + 2> watched{};
    for (size_t lane = 0; lane < lanes.size(); ++lane)
      watched.at(lane) = {(stepped.lanes >> lane & 1U) != 0 ? lanes[lane]->fd() : -1, POLLIN};
    watched.at(lanes.size()) = {stepped.link.descriptor, POLLIN};
    pollfd& kicks = watched.at(lanes.size() + 1) = {-1, POLLIN};
    for (bool is_due = false; !is_due;) {
      const Time time = now();
      State awake = State::awake;
      const bool sleeps = time >= polls_until && time < stepped.link.until &&
                          state_.compare_exchange_strong(awake, State::asleep);
      kicks.fd = sleeps ? bell_.get() : -1;
      const Duration wait = sleeps ? stepped.link.until - time : 0ns;
      const timespec most{wait / 1s, wait % 1s / 1ns};
      is_due = ppoll(watched.data(), lanes.size() + 2, &most, nullptr) != 0 || sleeps ||
               time >= stepped.link.until || state_ == State::kicked;
    }
    if (kicks.revents != 0) silence(bell_);
    state_ = State::awake;
    Shard::Lanes readable = 0;
    for (size_t lane = 0; lane < lanes.size(); ++lane)
      readable |= (watched.at(lane).revents != 0 ? 1U : 0U) << lane;
    return readable;
  }

  std::shared_ptr<const Fd> loops_bell_;
  Fd bell_ = open_bell();
  alignas(kCacheLine) std::atomic<State> state_ = State::awake;
  std::jthread thread_;
};

class ShardThreads::Driver final : public ShardDriver {
 public:
  explicit Driver(Thread& thread) : thread_(thread) {}
  Driver(const Driver&) = delete;
  Driver& operator=(const Driver&) = delete;
  ~Driver() override {
    thread_.rung = nullptr;
    thread_.is_dismissed = true;
    thread_.kick();
  }

  void kick() override { thread_.kick(); }
  Shard& shard() override { return thread_.shard; }

 private:
  Thread& thread_;
};

ShardThreads::ShardThreads(EventLoop& loop, Memory& memory, ResidentSet& resident, bool is_forced,
                           OpenLink open_link)
    : loop_(loop),
      memory_(memory),
      resident_(resident),
      most_threads_(memory.limit() / (is_forced ? kForcedPart : kPart) / kPagesOfThread),
      open_link_(std::move(open_link)),
      release_spare_(loop.timers(), [this] { release_beyond(threads_.size()); }) {}

// One that is still in a call keeps all that it uses.
ShardThreads::~ShardThreads() {
  const Time deadline = now() + kLongestFarewell;
  for (std::unique_ptr<Thread>& thread : threads_) {
    while (!thread->is_over && now() < deadline) std::this_thread::sleep_for(100us);
    if (!thread->is_over) std::ignore = thread.release();
  }
  release_beyond(0);
}

std::unique_ptr<ShardDriver> ShardThreads::hire(const std::string& name,
                                                std::shared_ptr<ShardCommons> commons,
                                                std::function<void()> rung) try {
  if (threads_.size() >= most_threads_) return nullptr;
  // Further ones gain nothing once each core has one, and leave a third for others' first.
  const auto is_colleague = [&](const auto& each) {
    return &each->shard.commons() == commons.get();
  };
  if (threads_.size() >=
          std::min(std::max(usable_cores(), job::kMostLanes), most_threads_ - most_threads_ / 3) &&
      std::ranges::any_of(threads_, is_colleague)) {
    return nullptr;
  }
  if (!charge_next()) return nullptr;
  if (!bell_) bell_ = std::make_shared<Fd>(open_bell());
  if (!watch_) watch_.emplace(loop_, bell_->get(), EPOLLIN, [this](uint32_t) { answer_bell(); });
  std::unique_ptr<ShardLink> link = open_link_();
  if (!link) return nullptr;
  threads_.push_back(std::make_unique<Thread>(name, std::move(commons), std::move(link), bell_));
  threads_.back()->rung = std::move(rung);
  return std::make_unique<Driver>(*threads_.back());
} catch (const std::system_error&) {
  return nullptr;  // The loop serves the process.
}

void ShardThreads::answer_bell() {
  silence(*bell_);
  for (const std::unique_ptr<Thread>& thread : threads_) {
    if (thread->has_rung && thread->has_rung.exchange(false) && thread->rung) thread->rung();
  }
  if (std::erase_if(threads_, [](const auto& thread) { return thread->is_over.load(); }) > 0)
    release_beyond(threads_.size());
}

bool ShardThreads::charge_next() {
  const size_t wanted = (threads_.size() + 1) * kPagesOfThread;
  const auto charged = [this] {
    asked_pages_ -= kRunPages;
    charged_pages_ += kRunPages;
    resident_.add_fixed(kRunPages);
    release_spare_.start_in(kKeptSpare);
  };
  while (charged_pages_ + asked_pages_ < wanted) {
    asked_pages_ += kRunPages;
    memory_.charge_ahead(kRunPages, lifetime_.guard(charged));
  }
  return charged_pages_ >= wanted;
}

void ShardThreads::release_beyond(size_t threads) {
  const size_t spare = charged_pages_ - threads * kPagesOfThread;
  charged_pages_ -= spare;
  memory_.release(spare);
  resident_.add_fixed(-static_cast<ptrdiff_t>(spare));
}

}  // namespace pagelend::pager

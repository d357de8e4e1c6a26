#include "pager/linux/thread_hold.h"

#include <condition_variable>
#include <thread>

namespace pagelend::pager {
namespace {

constexpr Duration kFirstPause = 100us;
constexpr Duration kLongestPause = 20ms;

std::atomic<int> tracing_threads = 0;

}  // namespace

/// A thread with a Tracer. It ends once it has let all threads go, and the kernel lets them go if
/// it ends sooner, even when the daemon is killed.
class ThreadHold::Tracing {
 public:
  struct Wish {
    enum class Kind : uint8_t { hold, let_go, end };

    Kind kind = Kind::let_go;
    uintptr_t finisher = 0;
    std::function<void(Grip)> held;
  };

  /// Throws std::system_error.
  Tracing(const ProcessHandle& process, Wish first)
      : tracer_(process), wish_(std::move(first)), thread_([this] { run(); }) {
    ++tracing_threads;
  }
  Tracing(const Tracing&) = delete;
  Tracing& operator=(const Tracing&) = delete;
  ~Tracing() {
    for (; wish({Wish::Kind::end}); std::this_thread::sleep_for(1ms)) tracer_.reap();
  }

  /// False if the thread has ended.
  bool wish(Wish wish) {
    const std::scoped_lock lock(mutex_);
    wish_ = std::move(wish);
    changed_.notify_one();
    return !has_ended_;
  }

 private:
  void run() {
    std::unique_lock lock(mutex_);
    Wish wish;
    Time since;
    for (bool is_over = false; wish_ || !is_over;) {
      const bool is_new = wish_.has_value();
      if (is_new) {
        wish = *std::exchange(wish_, {});
        since = Time::clock::now();
      }
      lock.unlock();
      is_over = follow(wish, is_new);
      lock.lock();
      const Duration pause =
          std::clamp((Time::clock::now() - since) / 8, kFirstPause, kLongestPause);
      if (!is_over && !wish_) changed_.wait_for(lock, pause);
    }
    has_ended_ = true;
    --tracing_threads;
  }

  /// True if nothing is left to do.
  bool follow(Wish& wish, bool is_new) {
    if (wish.kind != Wish::Kind::hold)
      return tracer_.try_to_let_go() || wish.kind == Wish::Kind::end;
    // The program gets on between two holds.
    if (is_new) tracer_.try_to_let_go();
    if (!wish.held) {
      tracer_.keep_holding();
    } else if (const std::optional<Grip> grip = tracer_.try_to_hold(wish.finisher)) {
      std::exchange(wish.held, {})(*grip);
    }
    return false;
  }

  Tracer tracer_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Wish> wish_;
  bool has_ended_ = false;
  std::jthread thread_;
};

ThreadHold::ThreadHold(EventLoop& loop, BlockingCalls blocking, ProcessHandle process)
    : loop_(loop), blocking_(blocking), process_(std::move(process)) {}

ThreadHold::~ThreadHold() {
  if (tracing_) (*tracing_)->wish({Tracing::Wish::Kind::end});
}

void ThreadHold::hold(uintptr_t finisher, std::function<void(Grip)> done) try {
  const auto held = [&loop = loop_, done = hold_.emplace().guard(std::move(done))](Grip grip) {
    loop.post([done = done, grip]() mutable { done(grip); });
  };
  const Tracing::Wish wish{Tracing::Wish::Kind::hold, finisher, held};
  if (tracing_ && (*tracing_)->wish(wish)) return;
  tracing_ = blocking_.keep(std::make_unique<Tracing>(process_, wish));
} catch (const std::system_error&) {
  // No thread can be started at present, and the caller tries again.
  hold_.reset();
}

bool ThreadHold::any_under_way() { return tracing_threads > 0; }

void ThreadHold::release() {
  hold_.reset();
  if (tracing_) (*tracing_)->wish({Tracing::Wish::Kind::let_go});
}

}  // namespace pagelend::pager

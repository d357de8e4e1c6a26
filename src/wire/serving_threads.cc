#include "wire/serving_threads.h"

#include <spdlog/spdlog.h>

namespace pagelend {
namespace {

/// Its stack and buffers, and its part of the reports and of what is left to the loop.
constexpr size_t kPagesOfThread = 2 * kRunPages;
/// All take at most this part of the memory, which leaves a node of 64 MB without any.
constexpr size_t kPart = 192;
constexpr size_t kMost = 8;
constexpr size_t kCoresForEach = 3;

/// The loop hears of served pages at this interval.
constexpr Duration kReview = 4ms;
/// The first thread comes for this many requests in that time, and stays for a while after.
constexpr size_t kManyRequests = 40;
constexpr Duration kCounted = 20ms;
constexpr Duration kLingering = 200ms;
/// One leaves each time that no cores have been spare for this long.
constexpr Duration kCrowdedFor = 20ms;
/// Another comes once they are busy for the first part of their time, and one leaves if the rest
/// would be busy for less than the second. More would each be woken for a single request.
constexpr double kBusy = 0.6;
constexpr double kEasy = 0.35;
constexpr double kRecalledReviews = 8;

}  // namespace

ServingThreads::ServingThreads(Timers& timers, UdpTransport& transport, Lender& lender,
                               Memory& memory, ResidentSet& resident, Options options)
    : timers_(timers),
      transport_(transport),
      lender_(lender),
      memory_(memory),
      resident_(resident),
      fixed_(std::min(options.fixed, kMost)),
      most_(fixed_ > 0 ? fixed_
                       : std::min({memory.limit() / kPart / kPagesOfThread,
                                   options.cores / kCoresForEach, kMost})),
      has_spare_cores_(std::move(options.has_spare_cores)),
      review_(timers, [this] { review(); }) {
  if (most_ > 0) lender.serving().asked = [this] { asked(); };
}

void ServingThreads::stop() {
  most_ = fixed_ = 0;
  lender_.serving().asked = [] {};
  if (socket_) socket_->shut_down();
  threads_.clear();
  release();
}

void ServingThreads::asked() {
  if (timers_.now() > counted_ + kCounted) {
    counted_ = timers_.now();
    asked_ = 0;
  }
  if (++asked_ < kManyRequests && fixed_ == 0) return;
  busy_at_ = timers_.now();
  review_.no_later_than(timers_.now() + kReview);
}

void ServingThreads::review() {
  const Time now = timers_.now();
  Duration worked{};
  for (ServingThread& thread : threads_) {
    const ServingThread::Work work = thread.take_work();
    worked += work.time;
    requests_ += work.requests;
    for (size_t left = std::min<size_t>(work.requests, kManyRequests); left > 0; --left) asked();
  }
  load_ += (1.0 * worked / (now - std::exchange(reviewed_, now)) - load_) / kRecalledReviews;
  threads_.remove_if([](const ServingThread& thread) { return thread.is_over(); });
  lender_.hear_of_serving();

  const auto is_on_duty = [](const ServingThread& thread) { return !thread.is_dismissed(); };
  const auto on_duty = static_cast<size_t>(std::ranges::count_if(threads_, is_on_duty));
  const size_t wanted = needed(on_duty);
  if (wanted > on_duty && threads_.size() < most_) hire();
  if (wanted < on_duty) {
    if (on_duty == 1) socket_->set_steering(false);
    std::ranges::find_if(threads_, is_on_duty)->dismiss(on_duty > 1);
  }
  release();
  if (!threads_.empty()) review_.start_in(kReview);
}

// On a full machine they would take more from its own work than the ServingLimit sees.
size_t ServingThreads::needed(size_t on_duty) {
  if (fixed_ > 0) return fixed_;
  const Time now = timers_.now();
  const bool is_quiet = has_spare_cores_(now);
  if (is_quiet) quiet_at_ = now;
  if (now > busy_at_ + kLingering) return 0;
  if (now > quiet_at_ + kCrowdedFor) {
    quiet_at_ = now;
    return std::max<size_t>(on_duty, 1) - 1;
  }
  const auto threads = static_cast<double>(on_duty);
  if (is_quiet && load_ >= kBusy * threads) return on_duty + 1;
  return load_ < kEasy * (threads - 1) ? on_duty - 1 : on_duty;
}

void ServingThreads::hire() try {
  if (charged_threads_ <= threads_.size()) {
    if (!memory_.try_charge(kPagesOfThread)) return;
    resident_.add_fixed(kPagesOfThread);
    ++charged_threads_;
  }
  if (!socket_) socket_.emplace(transport_.socket());
  threads_.emplace_back(transport_, *socket_, lender_.serving());
  socket_->set_steering(true);
  lender_.serving().set_open(true);
} catch (const std::system_error& error) {
  spdlog::warn("No further thread can serve pages: {}", error.what());
  most_ = threads_.size();
}

void ServingThreads::release() {
  const size_t pages =
      (std::exchange(charged_threads_, threads_.size()) - threads_.size()) * kPagesOfThread;
  if (pages > 0) {
    memory_.release(pages);
    resident_.add_fixed(-static_cast<ptrdiff_t>(pages));
  }
  if (!threads_.empty() || !socket_) return;
  socket_.reset();
  lender_.serving().set_open(false);
  lender_.hear_of_serving();
}

}  // namespace pagelend

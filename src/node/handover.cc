#include "node/handover.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "os/progress_watch.h"
#include "os/units.h"

namespace pagelend {
namespace {

/// A job is in doubt for milliseconds, unless it has been stopped just then.
constexpr Duration kMaxWaitForDoubts = 10s;
/// One that takes longer is taken to wait for a file server.
constexpr Duration kMaxWaitForReads = 3s;
/// A daemon whose holders cannot start must not spin.
constexpr Duration kPauseBeforeNewHolder = 100ms;
constexpr Duration kHolderLookInterval = 2ms;
constexpr Duration kProgressInterval = 100ms;

// Closing the last descriptor of a job that was not taken over can take long.
void close_later(std::unique_ptr<holder::Inheritance> inheritance) try {
  std::thread([inheritance = std::move(inheritance)] {}).detach();
} catch (const std::system_error&) {
  spdlog::warn("no thread could be started, so jobs have waited for files to be closed");
}

}  // namespace

Handover::Handover(Node& node, holder::Holder& holder)
    : node_(node),
      holder_(holder),
      replace_holder_(node.loop.timers(), [this] { replace_holder(); }),
      await_holder_(node.loop.timers(), [this] { await_holder(); }),
      leave_(node.loop.timers(), [this] { leave(); }) {
  if (holder_.process() < 0) return;
  watch_holder();
}

void Handover::watch_holder() {
  holder_gone_.emplace(node_.loop, holder_.process(), EPOLLIN, [this](uint32_t) {
    spdlog::warn("the holder has been killed, and jobs depend on this daemon until it has another");
    holder_gone_->set_events(0);
    await_holder_.cancel();
    replace_holder_.start_in(kPauseBeforeNewHolder);
  });
}

void Handover::replace_holder() try {
  holder_gone_.reset();
  holder_.start();
  watch_holder();
  await_holder_.start_in(kHolderLookInterval);
} catch (const std::system_error&) {
  replace_holder_.start_in(kPauseBeforeNewHolder);
}

void Handover::await_holder() {
  if (holder_.is_ready()) return spdlog::info("started another holder");
  holder_.is_stuck() ? replace_holder() : await_holder_.start_in(kHolderLookInterval);
}

void Handover::take_over(std::unique_ptr<holder::Inheritance> inheritance,
                         const std::function<void()>& progressed) {
  if (const kept::Estate* earlier = inheritance->estate()) {
    const Time start = Time::clock::now();
    std::optional<ProgressWatch> watch;
    try {
      if (progressed) watch.emplace(kProgressInterval, progressed);
    } catch (const std::system_error&) {
      spdlog::warn("no thread could be started, so the watchdog is not fed during the take-over");
    }
    node_.pager.inherit(*earlier, [&](kept::Id job) { inheritance->let_go_of(job); });
    const PagerCounters& counters = node_.pager.counters();
    spdlog::info("took over {} of {} jobs in {}", counters.jobs_started - counters.jobs_failed,
                 earlier->root().all<kept::Job>().size(),
                 format_duration(Time::clock::now() - start));
  }
  holder_.take_office();
  close_later(std::move(inheritance));
  heir_.emplace(node_.loop, node_.config.run_dir, node_.cache.bequest, node_.config.lend);
}

bool Handover::leave_hosted_pages() try {
  Bequest& bequest = node_.cache.bequest;
  if (has_announced_) {
    node_.serving.stop();  // The courier must not inherit their locks.
    holder::start_courier(node_.config.run_dir, node_.config.restart_wait, bequest,
                          node_.cache.lender.pages());
  } else if (node_.config.restart_wait > 0s && bequest.announce()) {
    has_announced_ = true;
    leave_.start_in(1ms);
    return false;
  }
  return true;
} catch (const std::system_error& error) {
  spdlog::warn("hosted pages are not kept for the next daemon: {}", error.what());
  return true;
}

// Destroying the node would give up the jobs' lent pages.
void Handover::leave() {
  const uint64_t jobs = node_.pager.counters().jobs_running;
  if (jobs == 0) return leave_hosted_pages() ? node_.loop.stop() : void();
  const Time now = node_.loop.timers().now();
  give_up_ = std::min(give_up_, now + kMaxWaitForDoubts);
  const kept::Heap& heap = *kept::Heap::current();
  const bool is_in_doubt = heap.count(kept::Kind::doubt) > 0;
  const bool must_wait = (is_in_doubt || !holder_.is_ready()) && now < give_up_;
  // A read that waits for a lock of a job, which waits for a page, would keep us from exiting.
  const bool is_reading = node_.disk.hold_users_reads(!must_wait);
  if (!must_wait) give_up_on_reads_ = std::min(give_up_on_reads_, now + kMaxWaitForReads);
  if (must_wait || (is_reading && now < give_up_on_reads_)) return leave_.start_in(1ms);
  if (!leave_hosted_pages()) return;
  node_.pager.save_histories();
  spdlog::info("stopping; {} jobs wait up to {} for the next daemon", jobs,
               format_duration(node_.config.restart_wait));
  spdlog::shutdown();
  _exit(0);
}

}  // namespace pagelend

#include "node/handover.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "config/units.h"
#include "holder/handover.h"

namespace pagelend {
namespace {

/// A job is in doubt for milliseconds, unless it has been stopped just then.
constexpr Duration kMaxWaitForDoubts = 10s;

}  // namespace

Handover::Handover(Node& node, const holder::Holder* holder)
    : node_(node), holder_(holder), leave_(node.loop.timers(), [this] { leave(); }) {
  if (holder_ == nullptr) return;
  holder_gone_.emplace(node.loop, holder_->process(), EPOLLIN, [this](uint32_t) {
    spdlog::error("the holder has been killed, so jobs will end when this daemon does");
    holder_gone_->set_events(0);
  });
}

// Closing the last descriptor of a job that was not taken over can take long.
void Handover::take_over(std::unique_ptr<holder::Inheritance> inheritance) {
  if (const kept::Estate* earlier = inheritance->estate()) {
    const Time start = Time::clock::now();
    node_.pager.inherit(*earlier);
    const PagerCounters& counters = node_.pager.counters();
    spdlog::info("took over {} of {} jobs in {}", counters.jobs_started - counters.jobs_failed,
                 earlier->root().all<kept::Job>().size(),
                 format_duration(Time::clock::now() - start));
  }
  holder_ != nullptr ? holder_->take_office()
                     : void(unlink((node_.config.run_dir / holder::kSocketName).c_str()));
  std::thread([inheritance = std::move(inheritance)] {}).detach();
}

// Destroying the node would give up the jobs' leases and lent pages.
void Handover::leave() {
  const uint64_t jobs = node_.pager.counters().jobs_running;
  if (holder_ == nullptr || jobs == 0) return node_.loop.stop();
  const Time now = node_.loop.timers().now();
  give_up_ = std::min(give_up_, now + kMaxWaitForDoubts);
  const kept::Heap& heap = *kept::Heap::current();
  if (heap.count(kept::Kind::doubt) + heap.count(kept::Kind::replacement) > 0 && now < give_up_)
    return leave_.start_in(1ms);
  spdlog::info("stopping; {} jobs wait up to {} for the next daemon", jobs,
               format_duration(node_.config.restart_wait));
  spdlog::shutdown();
  _exit(0);
}

}  // namespace pagelend

#include "sim/cluster/job.h"

#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

// Hits are made in bursts, which saves events.
constexpr int kMaxHitsAtOnce = 64;
constexpr uint64_t kMaxDiscarded = 48;

}  // namespace

Job::Thread::Thread(Job& job, uint64_t seed)
    : keys(job.behaviour_.pattern, seed),
      wanted(job.next_page(*this)),
      run(job.context_.timers, [&job, this] { job.run(*this); }) {}

Job::Job(Node& node, std::unique_ptr<Region> region, Behaviour behaviour)
    : context_(node.cache.context),
      behaviour_(std::move(behaviour)),
      region_(std::move(region)),
      read_ahead_(node.cache.memory.limit()) {
  for (size_t i = 0; i < behaviour_.threads; ++i) {
    threads_.emplace_back(*this, context_.random()).run.soon();
  }
}

Time Job::waiting_since() const {
  Time since = kNever;
  for (const Thread& thread : threads_) since = std::min(since, thread.waiting_since);
  return since;
}

void Job::change(const Behaviour& behaviour) {
  behaviour_ = behaviour;
  for (Thread& thread : threads_) {
    thread.keys = Keys(behaviour_.pattern, context_.random());
    if (thread.waiting_since == kNever) thread.run.soon();
  }
}

PageIndex Job::next_page(Thread& thread) {
  const bool filling = behaviour_.fills_first && filled_ < behaviour_.pattern.pages;
  return filling ? filled_++ : thread.keys.next();
}

void Job::run(Thread& thread) {
  if (finished()) return;
  if (chance(context_.random, behaviour_.discards)) {
    const uint64_t first = below(context_.random, region_->size());
    const uint64_t end = first + between(context_.random, 1, kMaxDiscarded);
    for (uint64_t index = first; index < std::min<uint64_t>(end, region_->size()); ++index) {
      region_->discard(static_cast<PageIndex>(index));
    }
  }
  if (chance(context_.random, behaviour_.guesses)) {
    region_->prefetch(Keys(thread.keys).next(), Urgency::guess);
  }
  const PageIndex index = thread.wanted;
  const bool misses = !region_->resident(index);
  thread.waiting_since = context_.now();
  region_->fault(index, [this, &thread] { go_on(thread); });
  if (misses) read_ahead(index);
}

void Job::go_on(Thread& thread) {
  int hits = 0;
  do {
    use(std::exchange(thread.wanted, next_page(thread)));
  } while (++hits < kMaxHitsAtOnce && region_->resident(thread.wanted));
  thread.waiting_since = kNever;
  region_->worked += hits * behaviour_.think;
  thread.run.start_in(hits * behaviour_.think);
}

void Job::use(PageIndex index) {
  ++uses_;
  if (chance(context_.random, behaviour_.writes)) region_->write(index);
}

void Job::read_ahead(PageIndex index) {
  const ReadAhead::Pages pages = read_ahead_.on_fault(index);
  for (size_t i = 0; i < pages.count; ++i) {
    const int64_t page = pages.first + static_cast<int64_t>(i) * pages.stride;
    if (page >= 0 && page < region_->size()) {
      region_->prefetch(static_cast<PageIndex>(page), Urgency::ahead);
    }
  }
}

}  // namespace pagelend::sim

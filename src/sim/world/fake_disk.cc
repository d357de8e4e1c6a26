#include "sim/world/fake_disk.h"

#include <algorithm>

#include "sim/world/dice.h"

namespace pagelend::sim {

FakeDisk::FakeDisk(Context& context, FakeDiskModel model)
    : model(model), context_(context), finish_(context.timers, [this] { finish_request(); }) {}

void FakeDisk::read(size_t pages, std::shared_ptr<const Precedence> precedence, Done done) {
  ++counters_.reads;
  counters_.pages_read += pages;
  waiting_.push_back({pages, std::move(precedence), std::move(done)});
  start_requests();
}

void FakeDisk::write(size_t pages, Done done) {
  ++counters_.writes;
  counters_.pages_written += pages;
  waiting_.push_back({pages, nullptr, std::move(done)});
  start_requests();
}

void FakeDisk::start_requests() {
  while (!waiting_.empty() && in_service_.size() < model.at_once) {
    auto next = std::ranges::find_if(
        waiting_, [](const Request& each) { return each.precedence && each.precedence->urgent; });
    if (next == waiting_.end()) next = waiting_.begin();
    const Duration transfer(static_cast<int64_t>(static_cast<double>(next->pages * kPageBytes) *
                                                 1e9 / model.bytes_a_second));
    transfer_ends_ = std::max(transfer_ends_, context_.now()) + transfer;
    in_service_.emplace(std::max(context_.now() + model.latency + transfer, transfer_ends_),
                        std::move(next->done));
    waiting_.erase(next);
  }
  if (!in_service_.empty()) finish_.start_at(in_service_.begin()->first);
}

void FakeDisk::finish_request() {
  const Done done = std::move(in_service_.begin()->second);
  in_service_.erase(in_service_.begin());
  start_requests();
  const bool failed = chance(context_.random, model.failure);
  counters_.failures += failed ? 1 : 0;
  done(!failed);
}

}  // namespace pagelend::sim

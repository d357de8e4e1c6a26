#include "status/survey.h"

#include <utility>

namespace pagelend {
namespace {

// Questions leave in bursts, so that the answers fit in an ordinary socket buffer.
constexpr Duration kBurstInterval = 4ms;
constexpr size_t kSmallestBurst = 16;
constexpr size_t kMostBursts = 50;
constexpr Duration kAskAgainAfter = 200ms;

}  // namespace

Survey::Survey(Timers& timers, Router& router, std::vector<Host> hosts, size_t padding)
    : timers_(timers),
      router_(router),
      hosts_(std::move(hosts)),
      padding_(padding),
      ask_(timers, [this] { ask_some(); }),
      give_up_(timers, [this] { finish(); }) {
  router.on<StatusReply>([this](const Peer&, StatusReply& reply, Bytes) { heard(reply); });
}

void Survey::start(Done done, DrainOrders orders) {
  done_ = std::move(done);
  orders_ = std::move(orders);
  orders_.resize(hosts_.size());
  ++number_;
  started_ = std::max(timers_.now(), started_ + kLeastInterval);
  statuses_.resize(hosts_.size());
  for (uint32_t position = 0; position < hosts_.size(); ++position) {
    if (hosts_[position].address.host != 0) questions_.push_back({started_, position});
  }
  unanswered_ = questions_.size();
  ask_.start_at(started_);
  give_up_.start_at(started_ + kTimeout);
}

void Survey::ask_some() {
  const Bytes payload = padding_;
  size_t burst = std::max(kSmallestBurst, hosts_.size() / kMostBursts);
  while (burst > 0 && !questions_.empty() && questions_.front().due <= timers_.now()) {
    const uint32_t position = questions_.front().position;
    questions_.pop_front();
    if (!statuses_[position].empty()) continue;
    router_.send({.address = hosts_[position].address},
                 StatusRequest{number_, position, orders_[position]}, {&payload, 1});
    questions_.push_back({timers_.now() + kAskAgainAfter, position});
    --burst;
  }
  ask_.start_in(kBurstInterval);
}

void Survey::heard(StatusReply& reply) {
  const size_t position = reply.request.position;
  if (reply.request.survey != number_ || position >= statuses_.size()) return;
  if (reply.status.empty() || !statuses_[position].empty()) return;
  statuses_[position] = std::move(reply.status);
  if (--unanswered_ == 0) finish();
}

void Survey::finish() {
  ask_.cancel();
  give_up_.cancel();
  questions_.clear();
  Statuses statuses = std::exchange(statuses_, {});
  std::exchange(done_, {})(statuses);
}

}  // namespace pagelend

#include "core/directory/home.h"

namespace pagelend {
namespace {

constexpr Duration kToBalance = 100us;

}  // namespace

Home::Home(Surroundings& node)
    : node_(node),
      balances_(node.context().timers),
      sweep_(node.context().timers, [this] { sweep(); }) {
  Router& router = node.context().router;
  router.on<Announce>([this](const Peer& from, Announce& announce, Bytes) {
    if (announce.runs.size() > Layout::kMaxShardRuns) return;
    if (Shard* found = shard(announce.shard)) {
      found->announced(from, std::move(announce), node_.now());
    }
  });
  router.on<LookUp>([this, &router](const Peer& from, const LookUp& request, Bytes) {
    if (request.claims.size() > Layout::kSpanRuns) return;
    Shard* found = shard(request.shard);
    if (found == nullptr) return;
    router.send(from, found->look_up(from, request, node_.now()));
    if (found->doubt(request.doubted, node_.now())) {
      router.send(request.doubted, AskHolder{request.shard});
    }
  });
  router.on<GiveUpRun>([this](const Peer&, const GiveUpRun& message, Bytes) {
    const auto found = shards_.find(Layout(message.set).shard_of(message.run));
    if (found != shards_.end()) found->second.give_up(message.run);
  });
}

Shard* Home::shard(const ShardId& id) {
  if (shards_.size() >= kMaxShards && !shards_.contains(id)) return nullptr;
  sweep_.no_later_than(node_.now() + node_.epoch / 2);
  return &shards_.try_emplace(id, id, node_.epoch, node_.now()).first->second;
}

bool Home::is_first_home(const ShardId& id) const {
  return node_.homes(id).front() == node_.context().self;
}

void Home::sweep() {
  balancing_ = !balancing_ && balances_.empty();
  for (auto each = shards_.begin(); each != shards_.end();) {
    auto& [id, entries] = *each;
    if (!entries.expire(node_.now())) {
      each = shards_.erase(each);
      continue;
    }
    if (balancing_ && is_first_home(id)) {
      balances_.add(kToBalance, [this, id = id] { balance(id); });
    }
    ++each;
  }
  if (!shards_.empty()) sweep_.start_in(node_.epoch / 2);
}

void Home::balance(const ShardId& id) {
  const auto found = shards_.find(id);
  if (found == shards_.end()) return;
  for (const auto& [run, holder] : found->second.balance(node_.now())) {
    node_.context().router.send(holder, RetireRun{id.set, run});
    node_.counters.surplus_dropped += Layout(id.set).pages_in(run);
  }
}

void Home::report(SharedSetReports& reports) const {
  for (const auto& [id, entries] : shards_) entries.report(reports[id.set], is_first_home(id));
}

}  // namespace pagelend

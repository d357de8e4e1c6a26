#include "core/directory/home.h"

namespace pagelend {
namespace {

constexpr Duration kToBalance = 100us;

}  // namespace

Home::Home(Context& context, const Homes& homes, DirectoryCounters& counters, Duration epoch)
    : context_(context),
      homes_(homes),
      counters_(counters),
      epoch_(epoch),
      balances_(context.timers),
      sweep_(context.timers, [this] { sweep(); }) {
  Router& router = context.router;
  router.on<Announce>([this](const Peer& from, Announce& announce, Bytes) {
    if (announce.runs.size() > Layout::kMaxShardRuns) return;
    Shard* found = shard(announce.shard);
    if (found == nullptr) return;
    const bool rests = announce.rest != 0;
    const Noted noted = found->announced(from, std::move(announce), context_.now());
    if (rests) context_.router.send(from, noted);
  });
  router.on<LookUp>([this, &router](const Peer& from, const LookUp& request, Bytes) {
    if (request.claims.size() > Layout::kSpanRuns) return;
    Shard* found = shard(request.shard);
    if (found == nullptr) return;
    router.send(from, found->look_up(from, request, context_.now()));
    if (found->doubt(request.doubted, context_.now())) {
      router.send(request.doubted, AskHolder{request.shard});
    }
  });
  router.on<StillLoading>([this](const Peer& from, const StillLoading& message, Bytes) {
    const auto found = shards_.find(Layout(message.set).shard_of(message.run));
    if (found != shards_.end()) found->second.renew(from, message.run, context_.now());
  });
  router.on<GiveUpRun>([this](const Peer&, const GiveUpRun& message, Bytes) {
    const auto found = shards_.find(Layout(message.set).shard_of(message.run));
    if (found != shards_.end()) found->second.give_up(message.run);
  });
}

Shard* Home::shard(const ShardId& id) {
  if (shards_.size() >= kMaxShards && !shards_.contains(id)) return nullptr;
  sweep_.no_later_than(context_.now() + epoch_ / 2);
  return &shards_.try_emplace(id, id, epoch_, context_.now()).first->second;
}

bool Home::is_first_home(const ShardId& id) const { return homes_.of(id).front() == context_.self; }

void Home::sweep() {
  balancing_ = !balancing_ && balances_.empty();
  for (auto each = shards_.begin(); each != shards_.end();) {
    auto& [id, entries] = *each;
    if (!entries.expire(homes_, context_.now())) {
      each = shards_.erase(each);
      continue;
    }
    if (balancing_ && is_first_home(id)) {
      balances_.add(kToBalance, [this, id = id] { balance(id); });
    }
    ++each;
  }
  if (!shards_.empty()) sweep_.start_in(epoch_ / 2);
}

void Home::balance(const ShardId& id) {
  const auto found = shards_.find(id);
  if (found == shards_.end()) return;
  std::set<Peer> unheard;
  for (const auto& [run, holder] : found->second.balance(context_.now(), unheard)) {
    context_.router.send(holder, RetireRun{id.set, run});
    counters_.surplus_dropped += Layout(id.set).pages_in(run);
  }
  for (const Peer& holder : unheard) context_.router.send(holder, AskHolder{id});
}

void Home::report(SharedSetReports& reports) const {
  for (const auto& [id, entries] : shards_) entries.report(reports[id.set], is_first_home(id));
}

}  // namespace pagelend

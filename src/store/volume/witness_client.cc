#include "store/volume/witness_client.h"

#include <algorithm>
#include <utility>

namespace pagelend::volume {
namespace {

/// These hear of each commit at once.
constexpr size_t kNearestWitnesses = 3;
/// These are asked, and catch up at each review. Some of them are still among the next eight after
/// the joins and deaths of the time that the owner was away.
constexpr size_t kWitnesses = 8;
/// A node that has started is a member within this many epochs, so it waits that long for a
/// witness.
constexpr int kEpochsToJoin = 3;
/// Once one witness has vouched for a volume, the others have this long to contradict it.
constexpr Duration kPatience = 1s;
constexpr Duration kAskAgainAfter = 100ms;
constexpr Duration kReviewEvery = 500ms;

uint64_t place_on_ring(const Peer& peer) { return Hash()(peer.address); }

std::vector<Peer> next_on_ring(const std::vector<Peer>& ring, const Peer& self, size_t most) {
  const auto first = static_cast<size_t>(
      std::ranges::upper_bound(ring, place_on_ring(self), {}, place_on_ring) - ring.begin());
  std::vector<Peer> next;
  for (size_t step = 0; step < ring.size() && next.size() < most; ++step) {
    const Peer& peer = ring[(first + step) % ring.size()];
    if (peer.address != self.address) next.push_back(peer);
  }
  return next;
}

}  // namespace

// The owner of an outdated volume passes the evidence on, so that it outlives the witnesses that
// gave it. If the volume was served while unverified, the evidence stays ahead of its new commits.
std::optional<CommitId> WitnessClient::Run::to_tell() const {
  if (standing == Standing::asking) return std::nullopt;
  if (standing != Standing::outdated) return saved;
  const bool served = saved > found && !saved->deleted();
  return std::max(newest_known, served ? saved->next() : saved.value_or(CommitId{}));
}

// The node may have died between a sync and its message. A witness that is further behind has not
// been one lately, so it is no reason to stop waiting for others.
bool WitnessClient::Run::is_vouched_for() const { return known && newest_known.next() >= found; }

bool WitnessClient::Run::has_answer_of(const Peer& witness) const {
  const auto answer = answers.lower_bound(witness);
  return answer != answers.end() && answer->first.address == witness.address &&
         (!witness.boot || answer->first.boot == witness.boot) && answer->second == to_tell();
}

WitnessClient::WitnessClient(Context& context, const std::vector<Peer>& members,
                             const Options& options, Changed changed)
    : context_(context),
      members_(members),
      epoch_(options.epoch),
      changed_(std::move(changed)),
      review_(context.timers, [this] { review(); }) {
  std::vector<Peer> seeds;
  seeds.reserve(options.seeds.size());
  for (const Address& address : options.seeds) seeds.push_back({.address = address});
  std::ranges::sort(seeds, {}, place_on_ring);
  next_seeds_ = next_on_ring(seeds, context.self, kWitnesses);
  std::ranges::sort(next_seeds_, {}, place_on_ring);
  context.router.on<VolumeTestimony>(
      [this](const Peer& from, const VolumeTestimony& testimony, Bytes) { hear(from, testimony); });
}

WitnessClient::~WitnessClient() {
  context_.router.on<VolumeTestimony>([](const Peer&, const VolumeTestimony&, Bytes) {});
}

WitnessClient::Run& WitnessClient::start_run(const std::string& name, CommitId id) {
  review_.soon();
  return volumes_[name] = {.number = context_.random(), .found = id};
}

void WitnessClient::found(const std::string& name, CommitId id) {
  const auto last = volumes_.find(name);
  if (last != volumes_.end() && last->second.saved.value_or(last->second.found) == id) return;
  Run& run = start_run(name, id);
  run.until = context_.now() + (witnesses(1).empty() ? 0ns : kEpochsToJoin * epoch_);
}

void WitnessClient::began(const std::string& name, CommitId id) {
  Run& run = start_run(name, id);
  run.standing = Standing::current;
  run.chosen_by_user = true;
}

void WitnessClient::saved(const std::string& name, CommitId id) {
  Run& run = volumes_.at(name);
  if (std::exchange(run.saved, id) != id) tell_nearest(name, run);
}

// A deletion claims to have found the generation's last state, so it follows any of its commits.
void WitnessClient::deleted(const std::string& name) {
  const auto last = volumes_.find(name);
  if (last == volumes_.end()) return;
  const Run& old = last->second;
  const CommitId end{
      std::max({old.found, old.newest_known, old.saved.value_or(CommitId{})}).generation,
      CommitId::kDeleted};
  Run& run = start_run(name, end);
  run.standing = Standing::current;
  run.until = context_.now() + kEpochsToJoin * epoch_;
  saved(name, end);
}

bool WitnessClient::needs_generation(const std::string& name) const {
  const Run& run = volumes_.at(name);
  return run.chosen_by_user && run.newest_known > run.found;
}

// The seeds are usually the members, and then both rings give the same nodes.
std::vector<Peer> WitnessClient::witnesses(size_t of_each_ring) const {
  std::vector<Peer> chosen = next_on_ring(members_, context_.self, of_each_ring);
  for (const Peer& seed : next_on_ring(next_seeds_, context_.self, of_each_ring)) {
    if (std::ranges::count(chosen, seed.address, &Peer::address) == 0) chosen.push_back(seed);
  }
  return chosen;
}

void WitnessClient::send(const Peer& to, const std::string& name, const Run& run,
                         bool wants_answer) {
  const std::optional<CommitId> told = run.to_tell();
  context_.router.send(to, VolumeNews{name, run.number, run.found, told.has_value(),
                                      told.value_or(CommitId{}), wants_answer});
}

void WitnessClient::tell_nearest(const std::string& name, const Run& run) {
  if (!run.to_tell()) return;
  for (const Peer& witness : witnesses(kNearestWitnesses)) send(witness, name, run, false);
}

void WitnessClient::hear(const Peer& from, const VolumeTestimony& testimony) {
  const VolumeNews& news = testimony.news;
  const auto found = volumes_.find(news.name);
  if (found == volumes_.end() || found->second.number != news.run) return;
  Run& run = found->second;
  std::erase_if(run.answers, [&](const auto& each) { return each.first.address == from.address; });
  run.answers[from] = news.tells ? std::optional(news.saved) : std::nullopt;
  if (run.found.deleted()) return;
  if (testimony.knows) {
    run.known = true;
    run.newest_known = std::max(run.newest_known, testimony.known);
  }
  if (run.chosen_by_user) {
    if (needs_generation(news.name)) changed_(news.name);
  } else if (run.newest_known > run.found) {
    settle(news.name, run, Standing::outdated);
  } else if (run.standing == Standing::unverified && run.known) {
    settle(news.name, run, Standing::current);
  } else if (run.standing == Standing::asking && run.is_vouched_for() &&
             (members_.size() > 1 || next_seeds_.size() >= kNearestWitnesses)) {
    run.until = std::min(run.until, context_.now() + kPatience);
    const auto has_answered = [&](const Peer& witness) { return run.has_answer_of(witness); };
    if (std::ranges::all_of(witnesses(kWitnesses), has_answered)) {
      settle(news.name, run, Standing::current);
    }
  }
}

void WitnessClient::settle(const std::string& name, Run& run, Standing standing) {
  if (std::exchange(run.standing, standing) == standing) return;
  run.until = kNever;
  review_.soon();
  changed_(name);
}

void WitnessClient::review() {
  std::erase_if(volumes_, [this](const auto& each) {
    return each.second.found.deleted() && context_.now() >= each.second.until;
  });
  const std::vector<Peer> all = witnesses(kWitnesses);
  for (auto& [name, run] : volumes_) {
    if (run.standing == Standing::asking && context_.now() >= run.until) {
      settle(name, run, run.known ? Standing::current : Standing::unverified);
    }
    std::erase_if(run.answers, [&](const auto& each) {
      return std::ranges::count(all, each.first.address, &Peer::address) == 0;
    });
    for (const Peer& witness : all) {
      if (!run.has_answer_of(witness)) send(witness, name, run, true);
    }
    review_.no_later_than(context_.now() +
                          (run.standing == Standing::asking ? kAskAgainAfter : kReviewEvery));
  }
}

}  // namespace pagelend::volume

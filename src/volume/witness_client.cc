#include "volume/witness_client.h"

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
/// The same if it may have to search its configured hosts for one that is up.
constexpr int kEpochsToSearch = 6;
/// Once enough witnesses have vouched for a volume, the others have this long to contradict it.
constexpr Duration kPatience = 1s;
constexpr Duration kAskAgainAfter = 100ms;
constexpr Duration kReviewEvery = 500ms;
constexpr Duration kTellMoveEvery = 2s;
/// Each name server that is down delays a look-up by 5 s.
constexpr Duration kPatienceForNames = 20s;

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

CommitId WitnessClient::Run::base() const {
  return clues.past.unverified ? CommitId{found.generation, clues.past.unverified_after} : found;
}

// The owner of an outdated volume passes the evidence on, so that it outlives the witnesses that
// gave it. If this run has made commits, every other copy of the generation lacks them, however far
// it has counted. A stranger that was only looked at must not get the volume's own file refused.
std::optional<CommitId> WitnessClient::Run::to_remember() const {
  if (standing == Standing::outdated) {
    const CommitId beyond_all{found.generation, CommitId::kDeleted - 1};
    if (clues.is_stranger && saved <= found) return newest_known;
    return std::max(newest_known, saved > found ? beyond_all : found.next());
  }
  return standing < Standing::unverified ? std::nullopt : saved;
}

// Only the other disk can tell whether it is this file's successor, or lacks its writes.
CommitId WitnessClient::Run::stray() const {
  const bool counts = standing == Standing::outdated && !clues.is_stranger && !clues.is_strict;
  const CommitId last = saved.value_or(CommitId{});
  return counts && last > base() ? last : CommitId{};
}

// A witness is heard before it is told, which could replace its evidence. And it is not told a
// commit for which it would then be taken to vouch.
std::optional<CommitId> WitnessClient::Run::to_tell(const Peer& witness) const {
  if (!chosen_by_user && !has_heard(witness)) return std::nullopt;
  return standing == Standing::unverified && saved <= base() ? std::nullopt : to_remember();
}

bool WitnessClient::Run::has_heard(const Peer& witness) const {
  const auto answer = answers.lower_bound({.address = witness.address});
  return answer != answers.end() && answer->first.address == witness.address;
}

bool WitnessClient::Run::has_answer_of(const Peer& witness) const {
  const auto answer = answers.lower_bound(witness);
  return answer != answers.end() && answer->first.address == witness.address &&
         (!witness.boot || answer->first.boot == witness.boot) &&
         answer->second == to_tell(witness);
}

bool WitnessClient::Run::follows(CommitId other) const {
  if (clues.is_stranger && other != CommitId{} && other.generation != found.generation)
    return false;
  return clues.past.leads_through(other, found);
}

// The node may have died between a sync and its message. A witness that is further behind has not
// been one lately. One that is beyond the base only repeats what an unverified run has told it.
bool WitnessClient::Run::weigh(CommitId testified) {
  newest_known = std::max(newest_known, testified);
  if (!follows(testified)) return false;
  recognised |= testified >= clues.past.before(found);
  known |= testified <= base();
  vouched_for |= testified <= base() && testified >= clues.past.before(base());
  return true;
}

WitnessClient::WitnessClient(Context& context, const std::vector<Peer>& members,
                             const Options& options, Changed changed)
    : context_(context),
      members_(members),
      hosts_(options.hosts),
      epoch_(options.epoch),
      date_(options.date),
      changed_(std::move(changed)),
      review_(context.timers, [this] { review(); }) {
  set_seeds(options.seeds);
  context.router.on<VolumeTestimony>(
      [this](const Peer& from, const VolumeTestimony& testimony, Bytes) { hear(from, testimony); });
}

WitnessClient::~WitnessClient() {
  context_.router.on<VolumeTestimony>([](const Peer&, const VolumeTestimony&, Bytes) {});
}

void WitnessClient::set_seeds(const std::vector<Address>& addresses) {
  std::vector<Peer> seeds;
  seeds.reserve(addresses.size());
  for (const Address& address : addresses) seeds.push_back({.address = address});
  std::ranges::sort(seeds, {}, place_on_ring);
  next_seeds_ = next_on_ring(seeds, context_.self, kWitnesses);
  std::ranges::sort(next_seeds_, {}, place_on_ring);
  asks_all_seeds_ = std::max(seeds.size(), hosts_) <= kWitnesses + 1;
  lacks_addresses_ = seeds.size() < hosts_;
}

// A member has the others' addresses without their names.
bool WitnessClient::awaits_names() const {
  return lacks_addresses_ && members_.size() <= 1 && context_.now() < addresses_due_;
}

WitnessClient::Run& WitnessClient::start_run(const std::string& name, CommitId id) {
  review_.soon();
  return volumes_[name] = {.number = context_.random(), .found = id};
}

void WitnessClient::found(const std::string& name, CommitId id, const Clues& clues) {
  const auto last = volumes_.find(name);
  if (last != volumes_.end() && last->second.saved.value_or(last->second.found) == id) return;
  Run& run = start_run(name, id);
  run.clues = clues;
  run.newest_known = clues.noted;
  if (!run.follows(clues.noted)) run.standing = Standing::outdated;
  if (lacks_addresses_ || !witnesses(1).empty()) {
    run.patience = (asks_all_seeds_ ? kEpochsToJoin : kEpochsToSearch) * epoch_;
  }
}

void WitnessClient::began(const std::string& name, CommitId id) {
  Run& run = start_run(name, id);
  run.standing = Standing::current;
  run.chosen_by_user = true;
}

// A generation's first run has no twin, since any other copy of it has been found on a disk.
void WitnessClient::number_commit(const std::string& name, Root& root) {
  Run& run = volumes_.at(name);
  if (!run.chosen_by_user && root.id.generation == run.found.generation) {
    root.past.unverified = run.standing != Standing::current;
    root.past.unverified_after = root.past.unverified ? run.base().commit : 0;
    if (!std::exchange(run.has_skipped, true)) {
      root.id.commit = root.past.skip_after(root.id.commit, date_(), context_.random);
    }
  }
  root.id = root.id.next();
}

void WitnessClient::saved(const std::string& name, CommitId id) {
  Run& run = volumes_.at(name);
  if (std::exchange(run.saved, id) != id) tell_nearest(name, run);
}

void WitnessClient::moved(const std::string& name, const Move& move) {
  Run& run = volumes_.at(name);
  if (std::exchange(run.move, move) == move) return;
  run.move_due = context_.now();
  review_.soon();
}

// A deletion claims to have found the generation's last state, so it follows any of its commits.
void WitnessClient::deleted(const std::string& name) {
  const auto last = volumes_.find(name);
  if (last == volumes_.end()) return;
  const Run& old = last->second;
  const CommitId end{
      std::max({old.found, old.newest_known, old.saved.value_or(CommitId{})}).generation,
      CommitId::kDeleted};
  began(name, end);
  volumes_.at(name).until = context_.now() + kEpochsToJoin * epoch_;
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

std::vector<Address> WitnessClient::addresses() const {
  std::vector<Address> addresses;
  for (const Peer& witness : witnesses(kWitnesses)) addresses.push_back(witness.address);
  return addresses;
}

void WitnessClient::send(const Peer& to, const std::string& name, const Run& run,
                         bool wants_answer) {
  const std::optional<CommitId> told = run.to_tell(to);
  context_.router.send(to, VolumeNews{name,
                                      run.number,
                                      run.found,
                                      told.has_value(),
                                      told.value_or(CommitId{}),
                                      wants_answer,
                                      {},
                                      run.stray()});
}

void WitnessClient::tell_nearest(const std::string& name, const Run& run) {
  for (const Peer& witness : witnesses(kNearestWitnesses)) {
    if (run.to_tell(witness)) send(witness, name, run, false);
  }
}

void WitnessClient::hear(const Peer& from, const VolumeTestimony& testimony) {
  const VolumeNews& news = testimony.news;
  const auto found = volumes_.find(news.name);
  if (found == volumes_.end() || found->second.number != news.run) return;
  Run& run = found->second;
  // A move of which a witness learns only while this run is being served is that of a clone.
  if (run.standing < Standing::unverified || !run.has_heard(from)) {
    run.has_moved |= testimony.moved != CommitId{} && testimony.moved >= run.base() &&
                     testimony.moved.generation == run.found.generation;
  }
  std::erase_if(run.answers, [&](const auto& each) { return each.first.address == from.address; });
  run.answers[from] = news.tells ? std::optional(news.saved) : std::nullopt;
  if (run.found.deleted()) return;
  const bool lacks_stray =
      testimony.stray.generation == run.found.generation && !run.follows(testimony.stray);
  const bool agrees = (!testimony.knows || run.weigh(testimony.known)) && !lacks_stray;
  if (run.chosen_by_user) {
    if (needs_generation(news.name)) changed_(news.name);
    return;
  }
  agrees ? judge(news.name, run) : settle(news.name, run, Standing::outdated);
  if (!news.tells && run.to_tell(from)) send(from, news.name, run, true);
}

// A witness cannot tell that it lags, so none counts alone where there are more.
void WitnessClient::judge(const std::string& name, Run& run) {
  if (run.standing >= Standing::current) return;
  if ((run.clues.is_copy || run.clues.was_away) && run.has_moved)
    return settle(name, run, Standing::unconfirmed);
  const std::vector<Peer> all = witnesses(kWitnesses);
  const auto heard = static_cast<size_t>(
      std::ranges::count_if(all, [&](const Peer& witness) { return run.has_heard(witness); }));
  const bool enough = heard >= std::min(kNearestWitnesses, all.size() / 2 + 1);
  const bool vouched_for = run.vouched_for && enough;
  if (vouched_for && (members_.size() > 1 || next_seeds_.size() >= kNearestWitnesses)) {
    run.patience = std::min<Duration>(run.patience, heard == all.size() ? 0s : kPatience);
  }
  if (run.patience > 0s) return;
  if (run.clues.is_copy && run.standing < Standing::unverified && !(run.recognised && enough)) {
    return settle(name, run, Standing::unconfirmed);
  }
  const bool current = vouched_for || (run.known && heard == all.size());
  settle(name, run, current ? Standing::current : Standing::unverified);
}

void WitnessClient::settle(const std::string& name, Run& run, Standing standing) {
  if (std::exchange(run.standing, standing) == standing) return;
  review_.soon();
  changed_(name);
}

void WitnessClient::tell_move(const std::string& name, Run& run) {
  run.move_due = context_.now() + kTellMoveEvery;
  const Address former = run.move.from.address;
  const Peer after{.address = former == Address{} ? run.move_told : former};
  for (const Peer& witness : next_on_ring(members_, after, kWitnesses)) {
    context_.router.send(witness, VolumeNews{.name = name, .move = run.move});
    run.move_told = witness.address;
  }
}

void WitnessClient::review() {
  addresses_due_ = std::min(addresses_due_, context_.now() + kPatienceForNames);
  std::erase_if(volumes_, [this](const auto& each) {
    return each.second.found.deleted() && context_.now() >= each.second.until;
  });
  const std::vector<Peer> all = witnesses(kWitnesses);
  for (auto& [name, run] : volumes_) {
    // Time in which the node was starting or stalled, and could neither ask nor hear, does not
    // count.
    const Time last = std::exchange(run.reviewed, context_.now()).value_or(context_.now());
    if (!awaits_names())
      run.patience -= std::min({context_.now() - last, 2 * kAskAgainAfter, run.patience});
    judge(name, run);
    std::erase_if(run.answers, [&](const auto& each) {
      return std::ranges::count(all, each.first.address, &Peer::address) == 0;
    });
    for (const Peer& witness : all) {
      if (!run.has_answer_of(witness)) send(witness, name, run, true);
    }
    if (run.move_due <= context_.now() && members_.size() > 1) tell_move(name, run);
    review_.no_later_than(context_.now() +
                          (run.standing == Standing::asking ? kAskAgainAfter : kReviewEvery));
  }
}

}  // namespace pagelend::volume

#include "core/epochs/discovery.h"

#include <algorithm>
#include <set>
#include <utility>

namespace pagelend {
namespace {

constexpr size_t kRandomProbes = 2;
/// Messages that greetings leave for rounds.
constexpr size_t kReserve = 16;
/// A new node's greeting, the answer or its request to join may be lost.
constexpr int kEarlyProbes = 3;
/// A joiner is put forward for this many plans. If none has it, it will ask again.
constexpr int kPlansToJoin = 3;
/// Groups that merge at the same time can tear a node from its seed again.
constexpr int kPlansWithSeed = 8;
/// A sweep of the seeds takes this many steps, which is two epochs.
constexpr size_t kSweepSteps = 32;
/// The network may have been down.
constexpr int kEpochsBetweenSweeps = 4;
/// The early probes reach this many seeds.
constexpr size_t kTooFewToSweep = 5;
/// A larger group shares about the greetings that so many would send in a slow sweep.
constexpr size_t kTooManyToSweep = 16;
/// A group with this part of the seeds is soon found by others' probes.
constexpr size_t kPartSoonFound = 4;
/// With more seeds than this, new nodes meet along a tree of them.
constexpr size_t kFewSeeds = 16;
/// Each costs the node above it a greeting, an answer and a few Joins.
constexpr size_t kSeedsBelow = 5;
constexpr int kStartingEpochs = 4;

}  // namespace

Discovery::Discovery(Context& context, ControlLink& link, Pace pace, const Roster& roster,
                     std::vector<Address> seeds, Listener& listener)
    : context_(context),
      link_(link),
      pace_(pace),
      roster_(roster),
      seeds_(std::move(seeds)),
      listener_(listener),
      ask_around_(context.timers,
                  [this] {
                    greet(roster_.members()[context_.random() % roster_.size()]);
                    ask_around_.start_in(pace_.hurried());
                  }),
      probe_early_(context.timers, [this] { probe_early(); }),
      sweep_(context.timers, [this] { sweep(); }),
      ask_contact_(context.timers, [this] {
        if (!roster_.contains(contact_)) greet(contact_);
      }) {
  // By then a crowd that has started together has been polled.
  probe_early_.start_in(pace_.hurried() * 3 / 2);
  sweep_.start_in(pace_.epoch);
  link.on<Hello>([this](const Peer& from, auto& hello) { greeted(from, hello); });
  link.on<Join>([this](const Peer&, auto& join) { admit(join); });
}

void Discovery::set_seeds(std::vector<Address> seeds) {
  seeds_ = std::move(seeds);
  swept_ = 0;
  has_swept_ = false;
  sweep_.start_in(pace_.epoch);
  probe();
}

// Where most hosts are off, probes would take dozens of epochs to hit one that is on. So a node
// that has started and found few others greets each seed once. Nodes begin at different places,
// and with few. A small group then goes on slowly, since there may be another.
void Discovery::sweep() {
  if (seeds_.size() <= kTooFewToSweep) return;
  if (const size_t members = roster_.size(); members >= kTooManyToSweep) {
    if (members >= seeds_.size() / kPartSoonFound) return;
    // A whole cluster that starts has many such groups for a while.
    if (!std::exchange(has_swept_, true)) return sweep_.start_in(kStartingEpochs * pace_.epoch);
    const Address& seed = seeds_[context_.random() % seeds_.size()];
    if (context_.now() >= strangers_until_ && roster_.find(seed) == nullptr)
      greet({.address = seed});
    return sweep_.start_in(pace_.patience() * static_cast<int64_t>(members / kTooManyToSweep));
  }
  if (context_.now() < strangers_until_) return sweep_.start_in(pace_.patience());
  if (swept_ == seeds_.size()) {
    if (roster_.size() >= seeds_.size()) return;
    swept_ = 0;
    has_swept_ = true;
  }
  const size_t first = Hash()(context_.self.address) % seeds_.size();
  const bool is_slow = has_swept_ && roster_.size() > 1;
  const size_t step = is_slow ? 1 : std::min(swept_, seeds_.size() / kSweepSteps) + 1;
  const size_t end = std::min(swept_ + step, seeds_.size());
  for (; swept_ < end; ++swept_) {
    const Address& seed = seeds_[(first + swept_) % seeds_.size()];
    if (roster_.find(seed) == nullptr) greet({.address = seed});
  }
  sweep_.start_in(swept_ < seeds_.size() ? pace_.patience() : kEpochsBetweenSweeps * pace_.epoch);
}

// The seed above, or else the first absent one, draws a starting cluster together. Neighbouring
// addresses are likely to be on this side of a partition, and the latest to leave are likely to be
// alive.
void Discovery::probe(std::vector<Address> chosen) {
  const Address self = context_.self.address;
  const std::optional<Address> above = seed_above();
  if (is_in_tree() && roster_.size() == 1 && early_probes_ == 0 && probe_early_.running()) {
    if (above) greet({.address = *above});
    return;
  }
  std::vector<Address> absent = seeds_;
  std::erase_if(absent, [&](const Address& at) { return roster_.find(at); });
  for (const Peer& peer : roster_.former()) absent.push_back(peer.address);
  std::erase(absent, self);
  if (!absent.empty()) {
    chosen.push_back(above.value_or(absent.front()));
    if (!roster_.former().empty()) chosen.push_back(absent.back());
    std::ranges::sample(absent, std::back_inserter(chosen), kRandomProbes, context_.random);
    std::ranges::sort(absent);
    const auto next = std::ranges::upper_bound(absent, self);
    if (next != absent.end()) chosen.push_back(*next);
    if (next != absent.begin()) chosen.push_back(*std::prev(next));
  }
  // Each greeting may be answered, and followed by an invitation and a Join.
  const size_t affordable = std::max(link_.spare(kReserve) / 4, kRandomProbes);
  std::ranges::shuffle(chosen, context_.random);
  std::set<Address> greeted;
  for (const Address& address : chosen) {
    if (greeted.size() < affordable && greeted.insert(address).second) greet({.address = address});
  }
}

size_t Discovery::place_of(const Address& seed) const {
  return std::ranges::find(seeds_, seed) - seeds_.begin();
}

bool Discovery::is_in_tree() const {
  return seeds_.size() > kFewSeeds && place_of(context_.self.address) < seeds_.size();
}

// Nodes that list the seeds in different orders might otherwise wait for each other for ever.
bool Discovery::is_starting() const {
  return context_.now() < started_ + kStartingEpochs * pace_.epoch && is_in_tree();
}

bool Discovery::should_invite(const Peer& from, const Hello& hello) const {
  if (hello.members != listener_.strength()) return hello.members < listener_.strength();
  return is_starting() && place_of(from.address) > place_of(context_.self.address);
}

std::optional<Address> Discovery::seed_above() const {
  if (!is_in_tree()) return std::nullopt;
  const auto first =
      std::ranges::find_if(seeds_, [this](const Address& at) { return roster_.find(at); });
  if (first == seeds_.begin()) return std::nullopt;
  return seeds_[(first - seeds_.begin() - 1) / kSeedsBelow];
}

void Discovery::probe_early() {
  if (roster_.size() > 1) return;
  if (!awaits_contact()) probe();
  if (++early_probes_ < kEarlyProbes) probe_early_.start_in(pace_.hurried());
}

void Discovery::planned() {
  for (Joiner& joiner : joiners_) --joiner.plans_left;
  std::erase_if(joiners_, [this](const Joiner& joiner) {
    return joiner.plans_left == 0 || roster_.contains(joiner.peer);
  });
  if (plans_with_seed_ < kPlansWithSeed && has_seed()) ++plans_with_seed_;
}

bool Discovery::has_seed() const {
  return std::ranges::any_of(seeds_, [this](const Address& seed) { return roster_.find(seed); });
}

std::vector<Address> Discovery::absent_seed() const {
  if (plans_with_seed_ == kPlansWithSeed || seeds_.empty() || has_seed()) return {};
  return {seeds_[context_.random() % seeds_.size()]};
}

void Discovery::answer(const Peer& to) {
  Hello answer = hello();
  answer.is_answer = true;
  answer.knows_you = roster_.contains(to);
  link_.send(to, answer);
}

RosterChange Discovery::joiners() const {
  RosterChange change{roster_.digest()};
  for (const Joiner& joiner : joiners_) {
    if (roster_.contains(joiner.peer)) continue;
    change.present.push_back(joiner.peer);
    if (joiner.hearsay) change.hearsay.push_back(joiner.peer.address);
  }
  return change;
}

std::vector<Peer> Discovery::known_joiners() const {
  std::vector<Peer> peers;
  for (const Joiner& joiner : joiners_) {
    if (!joiner.hearsay && !roster_.contains(joiner.peer)) peers.push_back(joiner.peer);
  }
  return peers;
}

Hello Discovery::hello() const {
  return {.round = listener_.round(), .members = static_cast<uint32_t>(listener_.strength())};
}

// Nodes that all start together greet several others, who should not each form a group of them.
bool Discovery::in_crowd() {
  const Time previous = std::exchange(last_newcomer_, context_.now());
  return link_.spare(kReserve) == 0 ||
         (listener_.strength() > 1 && context_.now() < previous + pace_.patience());
}

// Joining follows only an answer, so a node that can send but not hear never joins. The exception
// is a crowd of nodes that have just started: an answer and a Join for each would be two more
// crowds.
void Discovery::greeted(const Peer& from, const Hello& hello) {
  if (from.address == context_.self.address) return;
  const bool known = roster_.contains(from);
  if (!known) strangers_until_ = context_.now() + pace_.gathering() + pace_.hurried();
  if (!hello.is_answer) {
    // A member that asks around goes on to another.
    if (known && link_.is_busy()) return;
    const bool just_started = hello.members == 1 && hello.round.number <= 1;
    if (!just_started || !in_crowd()) return answer(from);
    admit({hello.round.number, {from}});
  } else if (known) {
    const bool left_behind = !hello.knows_you && hello.round > listener_.round();
    if (left_behind) join(from, {context_.self});
    listener_.heard_of(from, hello);
  } else if (should_invite(from, hello)) {
    // An answer invites the smaller group to join. One for each group is enough.
    if (std::exchange(invited_, hello.round) != hello.round) answer(from);
  } else if (!hello.knows_you) {
    std::vector peers = listener_.strength() > 1 ? roster_.trusted() : std::vector{context_.self};
    if (is_starting() && context_.now() >= next_join_) {
      std::ranges::copy(known_joiners(), std::back_inserter(peers));
      std::erase_if(joiners_, [](const Joiner& joiner) { return !joiner.hearsay; });
    }
    join(from, peers);
  }
}

void Discovery::join(const Peer& contact, const std::vector<Peer>& peers) {
  if (context_.now() < next_join_) return;
  next_join_ = context_.now() + pace_.patience();
  // The request may be lost, and the next probes may be a whole epoch away.
  contact_ = contact;
  if (is_starting()) passes_on_until_ = context_.now() + pace_.gathering() + 2 * pace_.patience();
  ask_contact_.start_in(pace_.gathering());
  for (std::span members = peers; !members.empty();) {
    const auto some = members.first(std::min(members.size(), Join::kMaxMembers));
    link_.send(contact,
               Join{listener_.round().number, {some.begin(), some.end()}, is_hearsay(peers)});
    members = members.subspan(some.size());
  }
}

// If the dead came back as trusted, whoever missed their removal would bring them back again.
bool Discovery::is_hearsay(const std::vector<Peer>& trusted) const {
  return listener_.strength() < trusted.size() - trusted.size() / 8;
}

void Discovery::bring_along(const std::vector<Peer>& trusted) {
  if (listener_.strength() > 1) put_forward(roster_.strangers_among(trusted), is_hearsay(trusted));
}

void Discovery::put_forward(std::span<const Peer> peers, bool hearsay) {
  for (const Peer& peer : peers) {
    if (peer.address == context_.self.address || roster_.contains(peer)) continue;
    if (joiners_.size() < Roster::kMaxMembers) joiners_.push_back({peer, hearsay, kPlansToJoin});
  }
}

bool Discovery::awaits_contact() const {
  return context_.now() < passes_on_until_ && !roster_.contains(contact_);
}

void Discovery::pass_joiners_on() {
  to_pass_on_.resize(std::min(to_pass_on_.size(), Join::kMaxMembers));
  link_.send(contact_, Join{listener_.round().number, std::exchange(to_pass_on_, {})});
}

void Discovery::admit(const Join& join) {
  if (awaits_contact() && !join.hearsay) {
    to_pass_on_.insert(to_pass_on_.end(), join.members.begin(), join.members.end());
    // Each batch takes twice as long as the last, so there are few.
    const Duration wait =
        std::clamp(context_.now() - started_, pace_.patience() / 16, pace_.hurried());
    return pass_on_.no_later_than(context_.now() + wait);
  }
  const size_t before = joiners_.size();
  put_forward(join.members, join.hearsay);
  // Many small groups would poll each other's members. So it looks for another until its next turn.
  if (roster_.size() == 1 && is_starting() && seed_above()) return;
  if (joiners_.size() > before) listener_.joiners_wait(joiners_.size() - before, join.number);
}

}  // namespace pagelend

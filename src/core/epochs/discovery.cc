#include "core/epochs/discovery.h"

#include <algorithm>

namespace pagelend {
namespace {

constexpr size_t kMaxFormerMembers = 1024;
constexpr size_t kRandomProbes = 2;
/// A new node's greeting, the answer or its request to join may be lost.
constexpr int kEarlyProbes = 3;
/// A joiner is put forward for this many plans. If none has it, it will ask again.
constexpr int kPlansToJoin = 3;
/// Groups that merge at the same time can tear a node from its seed again.
constexpr int kPlansWithSeed = 8;

}  // namespace

Discovery::Discovery(Context& context, Pace pace, Roster& roster, std::vector<Address> seeds,
                     Listener& listener)
    : context_(context),
      pace_(pace),
      roster_(roster),
      seeds_(std::move(seeds)),
      listener_(listener),
      ask_around_(context.timers,
                  [this] {
                    greet(roster_.members()[context_.random() % roster_.size()]);
                    ask_around_.start_in(pace_.hurried());
                  }),
      probe_early_(context.timers, [this] { probe_early(); }) {
  probe_early_.start_in(pace_.hurried());
  context.router.on<Hello>([this](const Peer& from, auto& hello, Bytes) { greeted(from, hello); });
  context.router.on<Join>([this](const Peer&, auto& join, Bytes) { admit(join); });
  roster.on_change([this](auto /*joined*/, std::span<const Peer> left) {
    std::erase_if(former_, [this](const Address& address) { return roster_.find(address); });
    for (const Peer& peer : left) {
      if (roster_.find(peer.address) == nullptr) former_.push_back(peer.address);
    }
    while (former_.size() > kMaxFormerMembers) former_.pop_front();
  });
}

// The first absent seed draws a starting cluster together at once. Neighbouring addresses are
// likely to be on this side of a partition, and the latest to leave are likely to be alive.
void Discovery::probe() {
  const Address self = context_.self.address;
  std::vector<Address> absent = seeds_;
  absent.insert(absent.end(), former_.begin(), former_.end());
  std::erase_if(absent, [&](const Address& at) { return at == self || roster_.find(at); });
  if (absent.empty()) return;
  std::set<Address> chosen{absent.front(), absent.back()};
  std::ranges::sample(absent, std::inserter(chosen, chosen.end()), kRandomProbes, context_.random);
  std::ranges::sort(absent);
  const auto next = std::ranges::upper_bound(absent, self);
  if (next != absent.end()) chosen.insert(*next);
  if (next != absent.begin()) chosen.insert(*std::prev(next));
  for (const Address& address : chosen) greet({.address = address});
}

void Discovery::probe_early() {
  if (roster_.size() > 1) return;
  probe();
  if (++early_probes_ < kEarlyProbes) probe_early_.start_in(pace_.hurried());
}

void Discovery::planned() {
  for (Joiner& joiner : joiners_) --joiner.plans_left;
  std::erase_if(joiners_, [this](const Joiner& joiner) {
    return joiner.plans_left == 0 || roster_.contains(joiner.peer);
  });

  if (plans_with_seed_ == kPlansWithSeed || seeds_.empty()) return;
  if (std::ranges::any_of(seeds_, [this](const Address& seed) { return roster_.find(seed); })) {
    ++plans_with_seed_;
  } else if (roster_.size() > 1) {
    greet({.address = seeds_[context_.random() % seeds_.size()]});
  }
}

void Discovery::answer(const Peer& to) {
  Hello answer = hello();
  answer.is_answer = true;
  answer.knows_you = roster_.contains(to);
  context_.router.send(to, answer);
}

std::vector<Peer> Discovery::joiners() const {
  std::vector<Peer> peers;
  for (const Joiner& joiner : joiners_) {
    if (!roster_.contains(joiner.peer)) peers.push_back(joiner.peer);
  }
  return peers;
}

Hello Discovery::hello() const {
  return {.round = listener_.round(), .members = static_cast<uint32_t>(roster_.size())};
}

// Joining follows only an answer, so a node that can send but not hear never joins.
void Discovery::greeted(const Peer& from, const Hello& hello) {
  if (from.address == context_.self.address) return;
  const bool known = roster_.contains(from);
  if (!hello.is_answer) {
    answer(from);
    if (!known && hello.members > roster_.size()) greet(from);
  } else if (known) {
    const bool left_behind = !hello.knows_you && hello.round > listener_.round();
    if (left_behind) join(from, std::span(&context_.self, 1));
    listener_.heard_of(from, hello);
  } else if (!hello.knows_you && hello.members >= roster_.size()) {
    join(from, roster_.members());
  }
}

void Discovery::join(const Peer& contact, std::span<const Peer> members) {
  while (!members.empty()) {
    const auto some = members.first(std::min(members.size(), Join::kMaxMembers));
    context_.router.send(contact, Join{listener_.round().number, {some.begin(), some.end()}});
    members = members.subspan(some.size());
  }
}

void Discovery::put_forward(const Peer& peer) {
  if (peer.address == context_.self.address || roster_.contains(peer)) return;
  if (joiners_.size() < Roster::kMaxMembers) joiners_.push_back({peer, kPlansToJoin});
}

void Discovery::admit(const Join& join) {
  const size_t before = joiners_.size();
  for (const Peer& peer : join.members) put_forward(peer);
  if (joiners_.size() > before) listener_.joiners_wait(join.number);
}

}  // namespace pagelend

#include "core/epochs/rounds.h"

#include <utility>

#include "core/epochs/planning.h"

namespace pagelend {
namespace {

/// Joiners go on counting rounds of their own until they are polled.
constexpr uint64_t kJoinersLead = 2;
/// Whom a node asks for an overdue plan, in turn: the members this many eighths further round the
/// ring. They are in other branches, and each is asked by one node. A parent would be asked by all
/// its children, and mostly when it has no plan either.
constexpr std::array<size_t, 5> kEighthsToAsk{4, 2, 6, 3, 5};

bool is_small(const RosterChange& change) {
  return change.present.size() + change.silent.size() <= Plan::kMaxChanges;
}

RosterChange if_small(RosterChange change) {
  return is_small(change) ? std::move(change) : RosterChange{};
}

template <class T>
void keep_some(std::vector<T>& all, size_t limit, Random& random) {
  if (all.size() <= limit) return;
  std::ranges::shuffle(all, random);
  all.resize(limit);
}

}  // namespace

Rounds::Rounds(Context& context, Pace pace, Roster& roster, std::vector<Address> seeds,
               Listener& listener)
    : context_(context),
      pace_(pace),
      roster_(roster),
      listener_(listener),
      sync_(context, pace, roster, [this](const auto& earlier) { roster_arrived(earlier); }),
      discovery_(context, pace, roster, std::move(seeds), *this),
      gather_(context, pace, roster, [this](Report& report) { gathered(report); }),
      succession_(context, pace, roster, [this] { coordinate(); }),
      say_working_(context.timers, [this] { context_.router.send(parent_, Working{poll_.round}); }),
      ask_for_plan_(context.timers, [this] { ask_for_plan(); }) {
  context.router.on<AskPlan>(
      [this](const Peer& from, auto& ask, Bytes) { asked_for_plan(from, ask.round); });
  context.router.on<Poll>(
      [this](const Peer& from, Poll& poll, Bytes) { polled(from, std::move(poll)); });
  context.router.on<Plan>([this](const Peer& from, auto& plan, Bytes) { receive(from, plan); });
}

void Rounds::heard_of(const Peer& from, const Hello& answer) {
  const Round& round = answer.round;
  if (round <= poll_.round) return;
  if (!answer.knows_you) {
    ask_for_plan_.cancel();
  } else if (context_.now() >= began_ + pace_.epoch + pace_.gathering()) {
    context_.router.send(from, AskPlan{round});
  }
  succession_.pass(round.number);
  if (!coordinating() || !gather_.running()) return;
  gather_.stop();
  succession_.round_began(round, context_.now());
}

void Rounds::joiners_wait(uint64_t number) {
  if (number >= succession_.highest()) succession_.pass(number + kJoinersLead);
  succession_.hurry();
}

void Rounds::coordinate() {
  RosterChange change{roster_.digest(), discovery_.joiners()};
  if (!roster_.contains(context_.self)) change.present.push_back(context_.self);
  roster_.apply(change);
  if (!change.present.empty()) last_change_ = if_small(std::move(change));

  const Round round = succession_.next_round();
  Poll poll{.round = round,
            .roster = roster_.digest(),
            .change = last_change_,
            .arc = whole_ring(round.number, roster_.size()),
            .cutoff = plan_.next_cutoff,
            .due_us = static_cast<uint32_t>(pace_.gathering() / 1us)};
  if (const auto position = roster_.position(context_.self.address)) {
    poll.arc.skipped = {static_cast<uint32_t>(*position)};
  }
  polled(context_.self, std::move(poll));
  discovery_.probe();
}

void Rounds::polled(const Peer& from, Poll poll) {
  if (!is_small(poll.change) || poll.arc.skipped.size() > Arc::kMaxSkipped) return;
  if (poll.round < poll_.round) return discovery_.answer(from);
  if (poll.round == plan_.round) return;
  if (poll.round == poll_.round && poll.arc == poll_.arc && !coordinating()) {
    parent_ = from;
    if (sent_report_) return context_.router.send(parent_, *sent_report_);
    return say_working_.soon();
  }
  if (poll.round != poll_.round) {
    own_report_.reset();
    former_parent_.reset();
    began_ = context_.now() - std::min<Duration>(poll.elapsed_us * 1us, pace_.gathering());
  } else if (coordinating()) {
    return;
  } else if (from == former_parent_) {
    // It has been replaced and does not know. Serving both by turns would poll each child each
    // time.
    return context_.router.send(from, Working{poll_.round});
  } else if (from != parent_) {
    former_parent_ = parent_;
  }
  poll_ = std::move(poll);
  parent_ = from;
  sent_report_.reset();
  waiting_plan_.reset();
  gather_.stop();
  poll_waits_ = !catch_up(from, poll_.roster, poll_.change);
  succession_.round_began(poll_.round, began_);
  say_working_.cancel();
  if (!coordinating()) say_working_.start_in(pace_.patience() * 3 / 4);
  asks_ = 0;
  ask_for_plan_.start_at(began_ + pace_.gathering() + pace_.patience() / 4);
  discovery_.polled();
  if (!poll_waits_) gather();
}

void Rounds::gather() {
  if (!own_report_) own_report_ = own_report();
  gather_.start(poll_, began_, *own_report_);
}

Report Rounds::own_report() {
  const Peer& self = context_.self;
  const auto [summary, weight] = listener_.report(poll_.cutoff);
  Report report{.round = poll_.round,
                .summary = summary,
                .present = discovery_.joiners(),
                .highest = succession_.highest()};
  keep_some(report.present, Report::kMaxPresent, context_.random);
  if (weight > 0) report.weights.push_back({self.address, Amount(weight)});
  if (!roster_.contains(self) || roster_.doubted().contains(self.address)) {
    report.present.push_back(self);
  }
  return report;
}

void Rounds::gathered(Report& report) {
  say_working_.cancel();
  if (coordinating()) return publish(report);
  keep_some(report.weights, Report::kMaxWeights, context_.random);
  keep_some(report.present, Report::kMaxPresent, context_.random);
  keep_some(report.silent, Report::kMaxSilent, context_.random);
  context_.router.send(parent_, report);
  sent_report_ = std::move(report);
}

void Rounds::publish(const Report& report) {
  Plan plan = make_plan(report, poll_.cutoff, pace_.epoch, context_.random);
  plan.hurry |= std::ranges::any_of(report.present,
                                    [this](const Peer& peer) { return !roster_.contains(peer); });
  const RosterChange change{roster_.digest(), report.present, report.silent};
  roster_.apply(change);
  plan.roster = roster_.digest();
  plan.change = if_small(change);
  plan.next_number = std::max(report.highest, succession_.highest()) + 1;
  plan.heir = choose_heir(report.weights, roster_, context_.self.address, context_.random);
  ++counters_.coordinated;
  if (poll_.round.rank > 0) ++counters_.takeovers;
  adopt(std::move(plan));
}

void Rounds::receive(const Peer& from, const Plan& plan) {
  if (!is_small(plan.change)) return;
  if (plan.round > poll_.round) {
    // Every poll of this round was lost.
    poll_ = {.round = plan.round};
    began_ = context_.now();
    succession_.round_began(plan.round, began_);
    own_report_.reset();
  }
  if (plan.round != poll_.round || plan.round == plan_.round || coordinating()) return;
  // Another branch's sample is too small to pass on, and the children are asking too.
  if (from != parent_) own_report_.reset();
  gather_.stop();
  say_working_.cancel();
  poll_waits_ = false;
  if (catch_up(from, plan.roster, plan.change)) return adopt(plan);
  waiting_plan_ = plan;
}

void Rounds::adopt(Plan plan) {
  plan_ = std::move(plan);
  planned_ = context_.now();
  std::vector<Gather::Child> children;
  if (own_report_) children = gather_.children();
  const double step = 1.0 / static_cast<double>(children.size() + 1);
  double phase = std::uniform_real_distribution(0.0, step)(context_.random);
  for (const Gather::Child& child : children) {
    context_.router.send(child.peer, plan_for(child.nodes, phase));
    phase += step;
  }
  last_change_ = plan_.change;
  sent_report_.reset();
  ask_for_plan_.cancel();
  ++counters_.plans;
  discovery_.planned();
  succession_.planned(plan_);
  if (!discovery_.joiners().empty()) succession_.hurry();
  listener_.planned(plan_for(1, phase));
}

Plan Rounds::plan_for(size_t nodes, double phase) const {
  Plan plan = plan_;
  plan.sample = resample(plan_.sample, sample_size(nodes), phase);
  return plan;
}

void Rounds::ask_for_plan() {
  if (coordinating()) return;
  const size_t ring = roster_.size();
  const size_t ahead = std::max<size_t>(ring * kEighthsToAsk.at(asks_) / 8, 1);
  const auto position = roster_.position(context_.self.address);
  const bool in_ring = position && ring > 1 && !poll_waits_;
  context_.router.send(in_ring ? roster_.members()[(*position + ahead) % ring] : parent_,
                       AskPlan{poll_.round});
  if (++asks_ < kEighthsToAsk.size()) ask_for_plan_.start_in(pace_.patience() / 2);
}

// The asker may have been dropped while it was paused.
void Rounds::asked_for_plan(const Peer& from, const Round& round) {
  if (!roster_.contains(from)) return discovery_.answer(from);
  if (plan_.round < round) return;
  size_t nodes = 1;
  for (const Gather::Child& child : gather_.children()) {
    if (child.peer == from) nodes = child.nodes;
  }
  context_.router.send(from, plan_for(nodes, std::uniform_real_distribution()(context_.random)));
}

bool Rounds::catch_up(const Peer& from, uint64_t digest, const RosterChange& change) {
  if (roster_.digest() != digest) roster_.apply(change);
  if (roster_.digest() == digest) {
    sync_.cancel();
    return true;
  }
  sync_.fetch(from, digest);
  return false;
}

void Rounds::roster_arrived(const std::vector<Peer>& earlier) {
  // Another group has claimed this node. The rest of its own would be left without polls, or the
  // two would poll it by turns for ever.
  if (context_.now() < planned_ + pace_.renewal()) {
    for (const Peer& peer : earlier) {
      if (roster_.find(peer.address) == nullptr) discovery_.put_forward(peer);
    }
  }
  if (auto plan = std::exchange(waiting_plan_, {})) return adopt(std::move(*plan));
  if (!std::exchange(poll_waits_, false)) return;
  succession_.round_began(poll_.round, began_);
  gather();
}

}  // namespace pagelend

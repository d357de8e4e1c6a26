#include "core/epochs/rounds.h"

#include <set>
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
/// More new members than this may make each node copy the roster. A poll leaves room for that in
/// its tree, but a plan cannot, so they wait for the next round.
constexpr size_t kMostWithoutCopies = 128;

template <class T>
void keep_some(std::vector<T>& all, size_t limit, Random& random) {
  if (all.size() <= limit) return;
  std::ranges::shuffle(all, random);
  all.resize(limit);
}

}  // namespace

Rounds::Rounds(Context& context, ControlLink& link, Pace pace, Roster& roster,
               std::vector<Address> seeds, Listener& listener)
    : context_(context),
      link_(link),
      pace_(pace),
      roster_(roster),
      listener_(listener),
      sync_(context, link, pace, roster, *this),
      discovery_(context, link, pace, roster, std::move(seeds), *this),
      gather_(context, link, pace, roster, [this](Report& report) { gathered(report); }),
      succession_(context, pace, roster, [this] { coordinate(); }),
      say_working_(context.timers, [this] { link_.send(parent_, Working{poll_.round}); }),
      ask_for_plan_(context.timers, [this] { ask_for_plan(); }) {
  link.on<AskPlan>([this](const Peer& from, auto& ask) { asked_for_plan(from, ask.round); });
  link.on<Poll>([this](const Peer& from, Poll& poll) { polled(from, std::move(poll)); });
  link.on<Plan>([this](const Peer& from, auto& plan) { receive(from, plan); });
}

size_t Rounds::strength() const { return has_recent_plan() ? std::max(plan_.totals.nodes, 1U) : 1; }

void Rounds::heard_of(const Peer& from, const Hello& answer) {
  const Round& round = answer.round;
  if (round <= poll_.round) return;
  if (!answer.knows_you) {
    // It has asked to join. A round of its own would bring back all that have left since.
    ask_for_plan_.cancel();
    succession_.put_off();
  } else if (context_.now() >= began_ + pace_.epoch + pace_.gathering()) {
    link_.send(from, AskPlan{round});
  }
  succession_.pass(round.number);
  if (!gather_.running()) return;
  if (!coordinating()) return gather_.lose(from);
  gather_.stop();
  succession_.round_began(round, context_.now());
}

void Rounds::joiners_wait(size_t count, uint64_t number) {
  if (!has_recent_plan()) return;
  if (number >= succession_.highest()) succession_.pass(number + kJoinersLead);
  // A round that is under way ends first, unless rounds are cheap.
  if (plan_.round == poll_.round || roster_.size() <= kFanOut)
    succession_.hurry(count, discovery_.is_starting());
}

void Rounds::coordinate() {
  RosterChange change = discovery_.joiners();
  if (!roster_.contains(context_.self)) change.present.push_back(context_.self);
  const size_t joiners = change.present.size();
  brings_crowd_ = discovery_.is_starting() && joiners > kMostWithoutCopies;
  roster_.apply(change);
  if (news_.digest != roster_.digest()) news_ = news_of(roster_, std::move(change));

  const Round round = succession_.next_round(strength() + joiners);
  // Out of turn, this node may be the one that is behind.
  if (round.rank > 0 && news_.outline.parts.empty()) add_outline(news_, roster_);
  Poll poll{.round = round,
            .roster = news_,
            .arc = whole_ring(round.number, roster_.size()),
            .cutoff = plan_.next_cutoff,
            .due_us = static_cast<uint32_t>(pace_.gathering() / 1us)};
  if (const auto position = roster_.position(context_.self.address)) {
    poll.arc.skipped = {static_cast<uint32_t>(*position)};
    // Late successors start in numbers when they are cut off, and would all poll the same heads.
    if (round.rank > kFanOut) poll.arc.first = poll.arc.skipped.front();
  }
  polled(context_.self, std::move(poll));
}

void Rounds::polled(const Peer& from, Poll poll) {
  if (!fits(poll.roster) || poll.arc.skipped.size() > Arc::kMaxSkipped) return;
  if (poll.round < poll_.round) return discovery_.answer(from);
  if (poll.round == plan_.round) return;
  if (poll.round == poll_.round && poll.arc == poll_.arc && !coordinating()) {
    parent_ = from;
    if (sent_report_) return link_.send(parent_, *sent_report_);
    return say_working_.soon();
  }
  if (poll.round != poll_.round) {
    // Rounds that compete for a new node are no sign of silence.
    last_round_failed_ = plan_.round.number > 1 && plan_.round != poll_.round;
    own_report_.reset();
    former_parent_.reset();
    began_ = context_.now() - std::min<Duration>(poll.elapsed_us * 1us, pace_.gathering());
  } else if (coordinating()) {
    return;
  } else if (from == former_parent_) {
    // It has been replaced and does not know. Serving both by turns would poll each child each
    // time.
    return link_.send(from, Working{poll_.round});
  } else if (from != parent_) {
    former_parent_ = parent_;
  }
  poll_ = std::move(poll);
  parent_ = from;
  sent_report_.reset();
  waiting_plan_.reset();
  gather_.stop();
  poll_waits_ = !sync_.catch_up(from, poll_.roster);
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
  // While the members change, more rounds are likely to follow soon.
  const bool unsettled =
      coordinating() ? poll_.round.rank > kFanOut : !poll_.roster.outline.parts.empty();
  gather_.start(poll_, began_, *own_report_,
                (coordinating() && brings_crowd_ ? 3 : sync_.cost()) + (unsettled ? 1 : 0),
                last_round_failed_);
}

Report Rounds::own_report() {
  const Peer& self = context_.self;
  const auto [summary, weight] = listener_.report(poll_.cutoff);
  Report report{.round = poll_.round,
                .summary = summary,
                .present = discovery_.known_joiners(),
                .absent = discovery_.absent_seed(),
                .highest = std::max(succession_.highest(), listener_.inherited_epoch())};
  keep_some(report.present, Report::kMaxPresent, context_.random);
  if (weight > 0) report.weights.push_back({self.address, Amount(weight)});
  if (!roster_.contains(self) || roster_.doubts(self.address)) {
    report.present.push_back(self);
  }
  return report;
}

void Rounds::gathered(Report& report) {
  say_working_.cancel();
  std::ranges::sort(report.absent);
  report.absent.erase(std::ranges::unique(report.absent).begin(), report.absent.end());
  keep_some(report.absent, Report::kMaxAbsent, context_.random);
  if (coordinating()) return publish(report);
  keep_some(report.weights, Report::kMaxWeights, context_.random);
  keep_some(report.present, Report::kMaxPresent, context_.random);
  keep_some(report.silent, Report::kMaxSilent, context_.random);
  // A message has no room for both, and turns can pause while that many nodes are found dead.
  if (report.silent.size() > Report::kMaxSilent / 3 * 2) {
    report.summary.users.clear();
    report.summary.starved.clear();
  }
  link_.send(parent_, report);
  sent_report_ = std::move(report);
}

void Rounds::publish(const Report& report) {
  Plan plan = make_plan(report, poll_.cutoff, pace_.epoch, context_.random);
  plan.hurry |= std::ranges::any_of(report.present,
                                    [this](const Peer& peer) { return !roster_.contains(peer); });
  RosterChange change{roster_.digest(), {}, report.silent};
  size_t newcomers = 0;
  for (const Peer& peer : std::set(report.present.begin(), report.present.end())) {
    if (roster_.contains(peer) || ++newcomers <= kMostWithoutCopies) {
      change.present.push_back(peer);
    } else {
      discovery_.put_forward({&peer, 1}, false);
    }
  }
  roster_.apply(change);
  plan.roster = news_of(roster_, change);
  plan.next_number = std::max(report.highest, succession_.highest()) + 1;
  plan.heir = choose_heir(report.weights, roster_, context_.self.address, context_.random);
  ++counters_.coordinated;
  if (poll_.round.rank > 0) ++counters_.takeovers;
  adopt(std::move(plan));
  discovery_.probe(report.absent);
}

void Rounds::receive(const Peer& from, const Plan& plan) {
  // It must be small enough to pass on.
  if (!fits(plan.roster) || encoded_size(plan) > kMaxHeaderBytes) return;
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
  if (sync_.catch_up(from, plan.roster)) return adopt(plan);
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
    link_.send(child.peer, plan_for(child.nodes, phase));
    phase += step;
  }
  news_ = plan_.roster;
  sent_report_.reset();
  ask_for_plan_.cancel();
  ++counters_.plans;
  discovery_.planned();
  succession_.planned(plan_);
  // Many may have been claimed along with this node, and know of the same joiners.
  if (const size_t joiners = discovery_.joiners().present.size()) {
    succession_.hurry(std::min(joiners, kFanOut));
  }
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
  link_.send(in_ring ? roster_.members()[(*position + ahead) % ring] : parent_,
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
  if (nodes == 1 && link_.is_busy()) return;
  link_.send(from, plan_for(nodes, std::uniform_real_distribution()(context_.random)));
}

void Rounds::roster_arrived() {
  if (auto plan = std::exchange(waiting_plan_, {})) return adopt(std::move(*plan));
  if (!std::exchange(poll_waits_, false)) return;
  succession_.round_began(poll_.round, began_);
  gather();
}

}  // namespace pagelend

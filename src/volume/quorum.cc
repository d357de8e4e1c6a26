#include "volume/quorum.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "store/checksum.h"

namespace pagelend::volume {
namespace {

using Kind = StrictRequest::Kind;

constexpr Duration kSendAgainAfter = 100ms;
/// An idle volume repeats its note, for witnesses that have missed or lost it.
constexpr Duration kRepeatEvery = 1s;
/// A node that takes longer counts as silent, in the volume's state and in the choice of witnesses.
constexpr Duration kSilence = 5s;
/// These bits of what a term draws stand for the address of the node that has claimed it.
constexpr uint64_t kClaimantBits = 0xffffff;

}  // namespace

std::string address_text(const Address& address) {
  const auto byte = [&](unsigned shift) { return address.host >> shift & 0xffU; };
  return fmt::format("{}.{}.{}.{}:{}", byte(24), byte(16), byte(8), byte(0), address.port);
}

Quorum::Quorum(Context& context, std::string name, const Strict& found,
               std::function<void()> outdated)
    : context_(context),
      name_(std::move(name)),
      key_(checksum(std::as_bytes(std::span(name_)), found.id)),
      root_(found),
      outdated_(std::move(outdated)),
      request_{.volume = key_, .round = context.random() >> 1U},
      tick_(context.timers, [this] { tick(); }) {
  begin(Phase::asking);
}

void Quorum::found(const Strict& root) {
  if (std::exchange(root_, root).mark != root.mark) begin(Phase::asking);
}

void Quorum::confirm(const Done& done) {
  is_outdated() ? done(state()) : wait(context_.now() + kPatience, IfOld::refuse, done);
}

void Quorum::overrule(const Done& done) {
  ending_ = false;
  if (phase_ == Phase::outdated) begin(Phase::asking);
  wait(context_.now() + kPatience, IfOld::accept, done);
}

// An old copy is never noted on the way, or a deletion that is cut short would leave it the newest.
void Quorum::end(const Done& done) {
  if (phase_ == Phase::outdated) begin(Phase::asking);
  const Done finish = [this, done](const std::string& trouble) {
    done(phase_ == Phase::outdated && lives_elsewhere_ ? "" : trouble);
  };
  wait(context_.now() + kPatience, IfOld::discard, [this, finish](const std::string& trouble) {
    if (!trouble.empty() || std::exchange(ending_, true)) return finish(trouble);
    wait(context_.now() + kPatience, IfOld::discard, finish);
  });
}

Term Quorum::next_term() {
  return {highest_term_ + 1,
          (draw() & ~kClaimantBits) | (Hash()(context_.self.address) & kClaimantBits)};
}

bool Quorum::is_from_elsewhere(const Note& note) const {
  return note.term != Term{} &&
         ((note.term.claimant ^ Hash()(context_.self.address)) & kClaimantBits) != 0;
}

// The clock tells twins apart: machines that were resumed from one snapshot of their memory.
uint64_t Quorum::draw() {
  return context_.random() ^ mix(static_cast<uint64_t>(context_.now().time_since_epoch().count()));
}

void Quorum::stamp(Strict& root) {
  if (noted_ == root.mark) {
    root.former = joined_ ? std::exchange(root.witnesses, *joined_) : std::vector<Address>();
    joined_.reset();
    if (root.former.empty() && !is_recruiting()) excused_.clear();
  }
  root.parent = std::exchange(root.mark, draw() | 1U);
}

void Quorum::saved(const Strict& root, std::function<void()> noted) {
  root_ = root;
  await_round(std::move(noted));
}

void Quorum::await_round(std::function<void()> confirmed) {
  wait(kNever, IfOld::refuse,
       [confirmed = std::move(confirmed)](const std::string&) { confirmed(); });
}

void Quorum::wait(Time until, IfOld if_old, Done done) {
  waiters_.push_back({request_.round, until, if_old, std::move(done)});
  if (complete_) begin(Phase::telling);
}

void Quorum::release(const std::function<bool(const Waiter&)>& which, const std::string& trouble) {
  const auto rest = std::ranges::stable_partition(waiters_, std::not_fn(which));
  const std::vector<Waiter> released(rest.begin(), rest.end());
  waiters_.erase(rest.begin(), rest.end());
  for (const Waiter& waiter : released) waiter.done(trouble);
}

// A note is replaced only once it has been taken, so a twin that has missed one cannot pass it.
void Quorum::begin(Phase phase) {
  phase_ = phase;
  Note& note = request_.note;
  if (phase == Phase::telling) {
    const uint64_t mark = ending_ ? Note::kDeleted : root_.mark;
    if (note.serial == 0 || note.mark != mark) note = {note.term, note.serial + 1, mark};
  } else {
    note = {.term = phase == Phase::claiming ? next_term() : Term{}};
    noted_.reset();
  }
  request_.kind = phase == Phase::telling ? Kind::tell : Kind::ask;
  ++request_.round;
  began_ = context_.now();
  answers_.clear();
  complete_ = false;
  tick_.soon();
}

// Those that have answered are asked again too, so that the state names only the silent.
void Quorum::send() {
  std::set<Address> all(root_.witnesses.begin(), root_.witnesses.end());
  all.insert(root_.former.begin(), root_.former.end());
  all.insert(joining_.begin(), joining_.end());
  for (const Address& witness : all) context_.router.send({.address = witness}, request_);
}

// An enrolment goes to the one life of a witness that has just said that it lacks the volume. So a
// late one of an earlier term never reaches a disk that has been wiped since.
void Quorum::hear(const Peer& from, const StrictAnswer& answer) {
  if (answer.request.volume != key_) return;
  // A snapshot would put its own notes back with the file, so they count only to replace them.
  if (from.address == context_.self.address && is_own_witness() && !is_recruiting() && !joined_)
    return;
  if (survey_ && answer.request.round == survey_->round) {
    survey_->answers[from.address] = answer.knows;
    return choose();
  }
  if (!answer.knows) {
    heard_.erase(from.address);
    if (phase_ == Phase::telling && answer.request.kind == Kind::tell)
      context_.router.send(from, StrictRequest{key_, request_.round, Kind::enrol, request_.note});
    return;
  }
  heard_[from.address] = context_.now();
  const auto& [term, note] = answer.pledge;
  highest_term_ = std::max(highest_term_, term.number);
  if (phase_ == Phase::outdated || answer.request.round != request_.round) return;
  if (phase_ != Phase::asking && term != request_.note.term) return begin(Phase::asking);
  if (phase_ == Phase::telling && note != request_.note) return refuse(note);
  answers_[from.address] = note;
  advance();
  review_enrolment();
}

bool Quorum::has_quorum(const std::vector<Address>& witnesses) const {
  const size_t to_note = witnesses.size() / 2 + 1;
  const size_t needed = phase_ == Phase::telling ? to_note : witnesses.size() + 2 - to_note;
  const auto answered = [this](const Address& witness) { return answers_.contains(witness); };
  return static_cast<size_t>(std::ranges::count_if(witnesses, answered)) >= needed ||
         std::ranges::all_of(witnesses, [&](const Address& witness) {
           return answered(witness) || excused_.contains(witness);
         });
}

void Quorum::advance() {
  if (complete_ || !has_quorum(root_.witnesses) || !has_quorum(root_.former)) return;
  if (phase_ != Phase::telling) return judge();
  complete_ = true;
  noted_ = request_.note.mark;
  release([round = request_.round](const Waiter& waiter) { return waiter.round < round; }, "");
  if (complete_ && !waiters_.empty()) begin(Phase::telling);
}

// An old copy is found out before it claims a term, and so does not disturb the newest. Only twins
// make different notes of one rank, and then neither is served.
void Quorum::judge() {
  const auto is_ours = [this](const Note& note) {
    return note.mark == root_.mark || note.mark == root_.parent;
  };
  Note newest{.mark = root_.mark};
  for (const auto& [witness, note] : answers_) {
    if (is_ours(note) ? note.follows(newest) : !newest.follows(note)) newest = note;
  }
  if (!is_ours(newest) && std::ranges::count(waiters_, IfOld::accept, &Waiter::if_old) == 0) {
    if (is_from_elsewhere(newest) ||
        std::ranges::count(waiters_, IfOld::discard, &Waiter::if_old) == 0)
      return refuse(newest);
    ending_ |= phase_ == Phase::claiming;
  }
  begin(phase_ == Phase::asking ? Phase::claiming : Phase::telling);
}

void Quorum::refuse(const Note& newest) {
  phase_ = Phase::outdated;
  complete_ = false;
  was_deleted_ = newest.mark == Note::kDeleted;
  lives_elsewhere_ = is_from_elsewhere(newest);
  outdated_();
  release([](const Waiter& waiter) { return waiter.until != kNever; }, state());
}

void Quorum::recruit(const std::vector<Address>& nodes, bool force, Done done) {
  Survey survey{context_.random(), {}, force, context_.now() + kSilence, std::move(done)};
  for (const auto* some : {&std::as_const(root_).witnesses, &std::as_const(root_).former, &nodes}) {
    for (const Address& node : *some) {
      if (std::ranges::count(survey.nodes, node) == 0) survey.nodes.push_back(node);
    }
  }
  survey_ = std::move(survey);
  tick_.soon();
}

void Quorum::choose() {
  std::vector<Address> chosen;
  for (const Address& node : survey_->nodes) {
    const bool is_wanted = chosen.size() < kMostWitnesses;
    if (survey_->answers.contains(node)) {
      if (is_wanted && node != context_.self.address) chosen.push_back(node);
    } else if ((is_wanted || survey_->force) && context_.now() < survey_->until) {
      return;
    }
  }
  Survey survey = std::move(*survey_);
  survey_.reset();
  if (chosen.size() < kLeastWitnesses && !survey.force) {
    return survey.done(
        fmt::format("short of witnesses: a strict volume needs {} other nodes, and {} answered",
                    kLeastWitnesses, chosen.size()));
  }
  for (const auto* some : {&root_.witnesses, &root_.former}) {
    for (const Address& witness : *some) {
      if (survey.force && !survey.answers[witness]) excused_.insert(witness);
    }
  }
  joining_ = chosen;
  // Excuses last only during a change. So one that is forced on an old copy awaits its `overrule`.
  enrolled_ = [this, chosen, force = survey.force,
               done = std::move(survey.done)](const std::string& trouble) {
    if (trouble.empty() || force) joined_ = chosen;
    done(trouble);
  };
  confirm([this, until = context_.now() + kPatience](const std::string& trouble) {
    if (!trouble.empty()) return end_enrolment(trouble);
    enrolling_until_ = until;
  });
}

// No commit and no connection waits for those who join.
void Quorum::review_enrolment() {
  if (!enrolling_until_) return;
  if (std::ranges::all_of(joining_, std::bind_front(&Quorum::hears, this)))
    return end_enrolment("");
  if (context_.now() >= *enrolling_until_) end_enrolment(waiting());
}

void Quorum::end_enrolment(const std::string& trouble) {
  joining_.clear();
  enrolling_until_.reset();
  std::exchange(enrolled_, {})(trouble);
}

void Quorum::tick() {
  if (complete_ && context_.now() >= began_ + kRepeatEvery) begin(Phase::telling);
  tick_.start_at(complete_ && !is_recruiting() ? began_ + kRepeatEvery
                                               : context_.now() + kSendAgainAfter);
  if (phase_ != Phase::outdated && (!complete_ || enrolled_)) {
    send();
    advance();
  }
  if (survey_) {
    for (const Address& node : survey_->nodes) {
      if (!survey_->answers.contains(node))
        context_.router.send({.address = node}, StrictRequest{key_, survey_->round});
    }
    choose();
  }
  review_enrolment();
  const auto is_late = [now = context_.now()](const Waiter& waiter) { return waiter.until <= now; };
  if (std::ranges::any_of(waiters_, is_late)) release(is_late, waiting());
}

bool Quorum::is_waiting() const {
  return !noted_ || (!complete_ && context_.now() >= began_ + kSilence);
}

bool Quorum::is_awaited() const {
  return is_recruiting() ||
         std::ranges::any_of(waiters_, [](const Waiter& waiter) { return waiter.until != kNever; });
}

bool Quorum::hears(const Address& witness) const {
  const auto heard = heard_.find(witness);
  return heard != heard_.end() && context_.now() < heard->second + kSilence;
}

std::string Quorum::silent() const {
  std::set<std::string> silent;
  for (const auto* some : {&root_.witnesses, &root_.former, &joining_}) {
    for (const Address& witness : *some) {
      if (!hears(witness)) silent.insert(address_text(witness));
    }
  }
  std::string text;
  for (const std::string& each : silent) text += (text.empty() ? "" : ", ") + each;
  return text;
}

bool Quorum::is_own_witness() const {
  return std::ranges::count(root_.witnesses, context_.self.address) != 0;
}

std::string Quorum::waiting() const {
  const std::string who = silent();
  return "waiting: too few of its witnesses have confirmed it" +
         (who.empty() ? "" : ". These are silent, or have lost their notes: " + who) +
         (is_own_witness()
              ? fmt::format(". Its own node is one: run 'pagelend volume replace-witnesses {}'",
                            name_)
              : "");
}

std::string Quorum::state() const {
  if (is_outdated()) {
    return fmt::format(
        "outdated: it was {} after this copy of the disk was made. Put the newest disk back, or "
        "run 'pagelend volume accept-loss {}'",
        was_deleted_ || ending_ ? "deleted" : "changed", name_);
  }
  if (is_waiting()) return waiting();
  const std::string replace = fmt::format("run 'pagelend volume replace-witnesses {}'", name_);
  if (root_.witnesses.size() < kLeastWitnesses) {
    return fmt::format("degraded: it has {} of the {} witnesses that it needs. Add nodes, and {}",
                       root_.witnesses.size(), kLeastWitnesses, replace);
  }
  const std::string who = silent();
  if (who.empty()) return "ok";
  return fmt::format("degraded: its witness {} is silent. If that is for good, {}", who, replace);
}

}  // namespace pagelend::volume

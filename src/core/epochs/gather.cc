#include "core/epochs/gather.h"

#include <algorithm>
#include <utility>

namespace pagelend {
namespace {

constexpr int kPolls = 3;
/// A poll, a report, a plan, and word that the child is still working.
constexpr size_t kMessagesForChild = 4;
/// For the node's own parent, for silent children, and for the rounds that follow.
constexpr size_t kReserve = 22;
/// Of that, what replacing silent children leaves.
constexpr size_t kLastReserve = 8;
/// And what repeating a poll leaves.
constexpr size_t kReserveOfRepeats = 16;

size_t size_of(const Arc& arc) { return arc.count - arc.skipped.size(); }

uint32_t microseconds(Duration duration) {
  return static_cast<uint32_t>(std::max<int64_t>(duration / 1us, 0));
}

template <class T>
void append(std::vector<T>& all, const std::vector<T>& more) {
  all.insert(all.end(), more.begin(), more.end());
}

}  // namespace

Arc whole_ring(uint64_t number, size_t members) {
  return {static_cast<uint32_t>(mix(number) % members), static_cast<uint32_t>(members)};
}

Gather::Gather(Context& context, ControlLink& link, Pace pace, const Roster& roster,
               std::function<void(Report&)> done)
    : context_(context),
      link_(link),
      pace_(pace),
      roster_(roster),
      done_(std::move(done)),
      timer_(context.timers, [this] { advance(); }) {
  link.on<Report>([this](const Peer& from, auto& up) { receive(from, up); });
  link.on<Working>([this](const Peer& from, const Working& working) {
    Branch* branch = branch_of(from, working.round);
    if (branch != nullptr && branch->state == State::polled) branch->state = State::working;
  });
}

void Gather::start(const Poll& poll, Time began, Report own, size_t extra, bool expects_silence) {
  poll_ = poll;
  began_ = began;
  merged_ = std::move(own);
  branches_.clear();
  // One child passes the work on. Where copies make children dear, all would pass it on.
  const size_t least = extra > 1 ? 2 : 1;
  pieces_ = std::clamp(
      link_.spare(kReserve) / (kMessagesForChild + extra + (expects_silence ? kPolls : 0)), least,
      kFanOut);
  branch_out(poll.arc, pieces_, false);
  timer_.start_in({});
}

std::vector<Gather::Child> Gather::children() const {
  std::vector<Child> children;
  for (const Branch& branch : branches_) {
    if (branch.state == State::working || branch.state == State::reported)
      children.push_back({branch.head, 1 + size_of(branch.arc)});
  }
  return children;
}

void Gather::lose(const Peer& child) {
  Branch* branch = branch_of(child, poll_.round);
  if (branch == nullptr || branch->state == State::reported) return;
  branch->state = State::elsewhere;
  timer_.soon();
}

std::vector<uint32_t> Gather::positions(const Arc& arc) const {
  std::vector<uint32_t> positions;
  for (size_t i = 0; i < std::min<size_t>(arc.count, roster_.size()); ++i) {
    const auto position = static_cast<uint32_t>((arc.first + i) % roster_.size());
    if (std::ranges::count(arc.skipped, position) == 0) positions.push_back(position);
  }
  return positions;
}

// The whole ring is cut in the same places whoever coordinates, because ranks follow those cuts.
void Gather::branch_out(const Arc& arc, size_t pieces, bool replacing) {
  const std::vector<Peer>& members = roster_.members();
  const auto ring = static_cast<uint32_t>(members.size());
  const std::vector<uint32_t> all = positions(arc.count == ring ? Arc{arc.first, ring} : arc);
  const auto doubted = [&](uint32_t at) { return roster_.doubts(members[at].address); };
  pieces = std::min(pieces, all.size());
  for (size_t piece = 0; piece < pieces; ++piece) {
    const uint32_t first = all[all.size() * piece / pieces];
    const uint32_t last = all[all.size() * (piece + 1) / pieces - 1];
    Arc below{first, (last + ring - first) % ring + 1};
    std::ranges::copy_if(arc.skipped, std::back_inserter(below.skipped),
                         [&](uint32_t at) { return (at + ring - first) % ring < below.count; });
    std::vector<uint32_t> some = positions(below);
    if (some.empty()) continue;
    // The silent head may have polled its members. The first then heads some already.
    if (replacing) std::ranges::reverse(some);
    const uint32_t head = *std::ranges::min_element(some, {}, doubted);
    below.skipped.push_back(head);
    branches_.push_back({.head = members[head], .arc = std::move(below), .replacing = replacing});
  }
}

// After an unanswered poll the next names no boot, so that it also finds a node that has restarted.
void Gather::poll(Branch& branch) {
  Poll down = poll_;
  down.arc = branch.arc;
  down.elapsed_us = microseconds(context_.now() - began_);
  down.due_us =
      microseconds(poll_.due_us * 1us - pace_.level() * std::max<size_t>(pieces_, 3) / kFanOut);
  const bool unanswered = branch.polls++ > 0 && branch.state == State::polled;
  if (branch.polls == 1 || link_.spare(kReserveOfRepeats) > 0)
    link_.send(unanswered ? Peer{branch.head.address} : branch.head, down);
  branch.last_poll = context_.now();
  if (branch.polls == 1) branch.first_poll = branch.last_poll;
}

Gather::Branch* Gather::branch_of(const Peer& from, const Round& round) {
  if (!running() || round != poll_.round) return nullptr;
  for (Branch& branch : branches_) {
    if (branch.head.address != from.address) continue;
    branch.head = from;
    return &branch;
  }
  return nullptr;
}

void Gather::receive(const Peer& from, const Report& report) {
  Branch* branch = branch_of(from, report.round);
  if (branch == nullptr || branch->state == State::reported) return;
  const bool replaced = branch->state == State::silent && report.summary.nodes > 1;
  branch->state = State::reported;
  timer_.soon();
  if (replaced) return;
  merged_.summary += report.summary;
  append(merged_.weights, report.weights);
  append(merged_.present, report.present);
  append(merged_.silent, report.silent);
  append(merged_.absent, report.absent);
  merged_.highest = std::max(merged_.highest, report.highest);
}

// A working head's report may be lost too. Only the last ones are asked again: when many are late,
// they are waiting for dead nodes.
Time Gather::next_poll(const Branch& branch) const {
  if (branch.polls == 0) return began_;
  if (branch.state == State::polled) {
    const bool holds_others_up = branch.polls > 1 && size_of(branch.arc) > 0;
    return branch.last_poll + pace_.patience() / (holds_others_up ? 2 : 1);
  }
  const bool among_last = std::ranges::count(branches_, State::working, &Branch::state) <= 2;
  if (branch.state != State::working || !among_last || link_.spare(kReserve) == 0) return kNever;
  return std::max(branch.first_poll + 3 * pace_.patience(), branch.last_poll) + pace_.patience();
}

size_t Gather::spare() const {
  size_t owed = kLastReserve;
  for (const Branch& branch : branches_) {
    if (branch.state == State::polled) owed += kMessagesForChild - (branch.polls > 0 ? 1 : 0);
    if (branch.state == State::working) owed += 2;
    if (branch.state == State::reported) owed += 1;
  }
  return link_.spare(owed);
}

void Gather::replace_silent() {
  for (size_t i = 0; i < branches_.size(); ++i) {  // NOLINT(modernize-loop-convert)
    Branch& branch = branches_[i];
    if (branch.state != State::silent || size_of(branch.arc) == 0) continue;
    const size_t pieces = std::min<size_t>(branch.replacing ? 2 : 1, spare() / kMessagesForChild);
    if (pieces > 0) branch_out(std::exchange(branch.arc, {}), pieces, true);
  }
}

void Gather::advance() {
  const Time now = context_.now();
  if (roster_.digest() != poll_.roster.digest) return;
  Time next = began_ + poll_.due_us * 1us;
  bool waiting = false;
  // Replacing a head adds branches.
  for (size_t i = 0; i < branches_.size() && now < next; ++i) {  // NOLINT(modernize-loop-convert)
    Branch& branch = branches_[i];
    if (now >= next_poll(branch)) {
      if (branch.state == State::polled && branch.polls == kPolls) {
        branch.state = State::silent;
        replace_silent();
        continue;
      }
      poll(branch);
    }
    next = std::min(next, next_poll(branch));
    waiting |= branch.state == State::polled || branch.state == State::working;
  }
  if (waiting) {
    timer_.start_at(next);
  } else {
    finish();
  }
}

// Where hardly any head answers, the members that no poll could reach count as silent too.
// Otherwise the small side of a partition would take dozens of epochs to find out who is left.
void Gather::finish() {
  const bool cut_off = children().size() * 4 < branches_.size();
  for (const Branch& branch : branches_) {
    if (branch.state == State::reported || branch.state == State::elsewhere || branch.polls == 0)
      continue;
    merged_.silent.push_back(branch.head.address);
    if (branch.state == State::working || !cut_off) continue;
    for (const uint32_t at : positions(branch.arc)) {
      merged_.silent.push_back(roster_.members()[at].address);
    }
  }
  done_(merged_);
}

}  // namespace pagelend

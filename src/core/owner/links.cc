#include "core/owner/links.h"

#include "core/lender/messages.h"

namespace pagelend {
namespace {

constexpr Duration kMinInterval = 3ms;
constexpr Duration kMaxInterval = 13ms;
constexpr Duration kMaxPatience = 45ms;
/// These two grow for a longer path, up to this round trip.
constexpr Duration kLongestPath = 250ms;
constexpr uint8_t kProbesToSilent = 3;
constexpr uint8_t kProbesToLost = 7;
constexpr uint8_t kProbesToBackOff = 11;
/// When this many peers answer late within kSlowWithin, the network or this machine is congested,
/// and taking them for silent would send every fault to the disk, not only the late ones. An answer
/// after kLongestDelay was a pause.
constexpr size_t kSlowPeers = 4;
constexpr Duration kSlowWithin = 500ms;
constexpr Duration kCongestedFor = 1s;
constexpr Duration kLongestDelay = 100ms;
/// So many late answers in a row are no accident. One is late if it takes longer than kMinInterval.
constexpr uint8_t kLateToSlow = 4;
/// Each trial of a slow lender makes one thread wait for at most a fault's deadline.
constexpr Duration kBetweenTrials = 250ms;
constexpr Duration kForgetAfter = 30s;
constexpr Duration kTimingLasts = 20ms;

}  // namespace

Links::Links(Context& context, Placement& placement, OwnerCounters& counters)
    : inward(context.timers),
      outward(context.timers),
      context_(context),
      placement_(placement),
      counters_(counters),
      probe_(context.timers, [this] { probe_due(); }),
      forget_(context.timers, [this] { forget_unused(); }) {
  context.router.on<Probed>([this](const Peer& from, const Probed& reply, Bytes) {
    if (timing_ && timing_->first == from) {
      note_round_trip(context_.now() - std::exchange(timing_, std::nullopt)->second);
    }
    heard(from, reply.room, 0);
  });
}

void Links::asked(const Peer& peer) {
  Link& link = links_[peer];
  link.last_asked = context_.now();
  if (link.next_probe != kNever) return;
  link.waiting_since = context_.now();
  link.next_probe = context_.now() + probe_interval(link);
  if (!std::exchange(link.watched, true)) watched_.push_back(peer);
  probe_.no_later_than(link.next_probe);
  forget_.no_later_than(context_.now() + kForgetAfter);
}

void Links::heard(const Peer& peer) {
  const auto found = links_.find(peer);
  if (found == links_.end()) return;
  Link& link = found.value();
  if (link.next_probe != kNever) note_wait(peer, link);
  link.last_heard = context_.now();
  link.probes = 0;
  link.next_probe = kNever;
  if (link.shunned) {
    asked(peer);  // Leads to a probe, whose answer tells its room.
  } else if (watched_.size() == 1 && watched_.front() == peer) {
    link.watched = false;  // Saves a node that seldom asks from waking for nothing.
    watched_.clear();
    probe_.cancel();
  }
}

void Links::heard(const Peer& peer, size_t room, size_t refused) {
  if (const auto found = links_.find(peer); found != links_.end()) found.value().shunned = false;
  heard(peer);
  placement_.heard(peer, room, refused);
}

// What was on its way when the peer died does not count.
bool Links::heard_since(const Peer& peer, Time then) const {
  const auto found = links_.find(peer);
  return found != links_.end() && found->second.last_heard > then + kMinInterval / 2;
}

Duration Links::timed(const Peer& peer, Duration round_trip) {
  Link& link = links_[peer];
  if (link.shortest == Duration::max()) link.smoothed = round_trip;
  link.shortest = std::min(link.shortest, round_trip);
  if (peer != context_.self)
    inward.path = outward.path = shortest_ = std::min(shortest_, round_trip);
  link.quickest_lately = std::min(link.quickest_lately, round_trip);
  link.deviation += (std::chrono::abs(round_trip - link.smoothed) - link.deviation) / 4;
  link.smoothed += (round_trip - link.smoothed) / 8;
  round_trip > kMinInterval ? late(peer) : void(link.late_in_row = 0);
  return round_trip - link.shortest;
}

std::vector<std::pair<Peer, Duration>> Links::take_quickest() {
  std::vector<std::pair<Peer, Duration>> timed;
  for (auto link = links_.begin(); link != links_.end(); ++link) {
    const Duration quickest = std::exchange(link.value().quickest_lately, Duration::max());
    if (quickest != Duration::max()) timed.emplace_back(link->first, quickest);
  }
  return timed;
}

void Links::late(const Peer& peer) {
  Link& link = links_[peer];
  link.late_in_row = std::min<uint8_t>(link.late_in_row + 1, kLateToSlow);
}

// A request that is asked again is never timed, so a queue longer than the patience would stay
// unseen while every page crossed it several times.
void Links::answered_after_all(const Peer& peer) {
  const Duration waited = patience(peer);
  Link& link = links_[peer];
  if (context_.now() < link.next_backing_off) return;
  link.next_backing_off = context_.now() + 2 * waited;
  link.smoothed = std::max(link.smoothed, waited);
}

// On a long path every request is given up, so none would ever be timed.
void Links::timed_after_all(const Peer& peer, Duration round_trip) {
  if (links_[peer].shortest == Duration::max() && round_trip <= kLongestPath)
    timed(peer, round_trip);
}

bool Links::is_slow(const Peer& peer) const {
  const auto found = links_.find(peer);
  return found != links_.end() && found->second.late_in_row == kLateToSlow;
}

bool Links::avoid(const Peer& peer) {
  if (!is_slow(peer)) return false;
  Link& link = links_[peer];
  if (context_.now() < link.next_trial) return true;
  link.next_trial = context_.now() + kBetweenTrials;
  return false;
}

// A probe can queue behind pages, so short times count for more.
void Links::note_round_trip(Duration round_trip) {
  shortest_ = std::min(shortest_, round_trip);
  round_trip_ += std::min((round_trip - round_trip_) / 2, round_trip_ / 4);
}

void Links::keep_timed() {
  if (context_.now() < timed_until_) return;
  timed_until_ = context_.now() + kTimingLasts;
  if (const std::optional<Peer> lender = placement_.draw(1, 0)) {
    timing_ = {*lender, context_.now()};
    context_.router.send(*lender, Probe{});
  }
}

Health Links::health(const Peer& peer) const {
  const auto found = links_.find(peer);
  return found == links_.end() ? Health::answering : health(found->second);
}

Duration Links::patience(const Peer& peer) const {
  const auto found = links_.find(peer);
  if (found == links_.end()) return kMinInterval;
  const Link& link = found->second;
  return std::max(path(link) * 5 / 4,
                  std::clamp(2 * link.smoothed + 4 * link.deviation, kMinInterval,
                             std::clamp(link.smoothed * 3 / 2, kMaxInterval, kMaxPatience)));
}

Duration Links::path(const Link& link) {
  return link.shortest > kLongestPath ? 0ms : link.shortest;
}

Health Links::health(const Link& link) {
  if (link.probes >= kProbesToLost) return Health::lost;
  return link.probes >= kProbesToSilent ? Health::silent : Health::answering;
}

// Silence is judged by the path's shortest round trip: a queue delays answers, but lets some
// through.
Duration Links::calm_interval(const Link& link) {
  return std::max(path(link) / 2, std::clamp(2 * path(link) + 1ms, kMinInterval, kMaxInterval));
}

void Links::note_wait(const Peer& peer, const Link& link) {
  const Time now = context_.now();
  const Duration waited = now - link.waiting_since;
  if (waited < kProbesToSilent * calm_interval(link) || waited > kLongestDelay) return;
  std::erase_if(slow_, [&](const auto& slow) { return slow.first == peer; });
  slow_.emplace_back(peer, now);
  if (slow_.size() > kSlowPeers) slow_.erase(slow_.begin());
  if (slow_.size() == kSlowPeers && now - slow_.front().second < kSlowWithin) {
    congested_until_ = now + kCongestedFor;
  }
}

Duration Links::probe_interval(const Link& link) const {
  const Duration interval = std::max(
      context_.now() < congested_until_ ? kMaxInterval : kMinInterval, calm_interval(link));
  return interval * (1U << static_cast<unsigned>(std::max(link.probes - kProbesToSilent, 0)));
}

// Health falls by probes that were sent and not answered, never by time alone, so a node that was
// itself paused does not blame its lenders.
void Links::probe_due() {
  std::vector<std::pair<Peer, Health>> changes;
  std::erase_if(watched_, [&](const Peer& peer) {
    Link& link = links_[peer];
    if (link.next_probe <= context_.now()) {
      const Health before = health(link);
      link.probes = std::min<uint8_t>(link.probes + 1, kProbesToBackOff);
      link.next_probe = context_.now() + probe_interval(link);
      context_.router.send(peer, Probe{});
      if (health(link) != before) {
        link.shunned = true;
        changes.emplace_back(peer, health(link));
      }
    }
    link.watched = link.next_probe != kNever;
    if (link.watched) probe_.no_later_than(link.next_probe);
    return !link.watched;
  });
  for (const auto& [peer, now] : changes) {
    if (now == Health::lost) ++counters_.lenders_lost;
    placement_.silent(peer);
    for (const auto& listener : listeners) listener(peer, now);
  }
}

void Links::forget_unused() {
  for (auto link = links_.begin(); link != links_.end();) {
    const bool unused = context_.now() - link->second.last_asked >= kForgetAfter;
    // Nobody will probe it again, so placement must go by the plans.
    if (unused && link->second.shunned) placement_.heard(link->first, 0, 0);
    link = unused ? links_.erase(link) : std::next(link);
  }
  std::erase_if(watched_, [this](const Peer& peer) { return !links_.contains(peer); });
  if (!links_.empty()) forget_.start_in(kForgetAfter);
}

}  // namespace pagelend

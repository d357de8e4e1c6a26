#include "core/directory/shard.h"

namespace pagelend {
namespace {

constexpr size_t kMaxCopiesGranted = 2;
constexpr Duration kBetweenAsks = 20ms;
/// Pages a second. Under the first, differences between holders are noise. Over the second, a
/// holder's link is about an eighth full, and more copies are due even if all are loaded alike.
constexpr uint64_t kLightLoad = 50;
constexpr uint64_t kHeavyLoad = 20'000;

bool has_run(const Announce& announce, Run run) {
  return std::ranges::binary_search(announce.runs, run, {}, &Announce::Held::run);
}

}  // namespace

Noted Shard::announced(const Peer& holder, Announce announce, Time now) {
  std::erase_if(announce.runs, [&](auto held) { return !Layout(id_.set).has(id_, held.run); });
  std::ranges::sort(announce.runs, {}, &Announce::Held::run);
  label_.learn(std::exchange(announce.label, {}));
  Noted noted{id_, announce.serial, holders_.contains(holder), label_};
  Holder& entry = holders_[holder];
  std::erase_if(claims_, [&](const auto& claim) {
    return has_run(announce, claim.first) && !has_run(entry.announce, claim.first);
  });
  // One announcement may be lost, and with the wait for a sweep this is under three epochs.
  const Duration term = epoch_ * 9 / 4 * (1 + std::min(announce.rest, Layout(id_.set).shards()));
  const bool grows = !std::ranges::includes(entry.announce.runs, announce.runs, {},
                                            &Announce::Held::run, &Announce::Held::run);
  entry = {.announce = std::move(announce),
           .heard = now,
           .expires = now + term,
           .grew = grows ? now : entry.grew};
  if (entry.announce.runs.empty()) holders_.erase(holder);
  return noted;
}

Entries Shard::look_up(const Peer& reader, const LookUp& request, Time now) {
  std::erase_if(holders_, [&](const auto& holder) { return holder.second.expires <= now; });
  std::erase_if(claims_, [&](const auto& claim) { return claim.second.expires <= now; });
  if (readers_.size() < kMaxReaders || readers_.contains(reader)) {
    readers_[reader] = {now, request.fetches, request.holders};
  }
  label_.learn(request.label);
  Entries reply{.shard = id_,
                .reader = request.reader,
                .claimed = request.claims,
                .settled = now - since_ > epoch_,
                .readers = static_cast<uint32_t>(readers_.size())};
  for (const auto& [peer, holder] : holders_) {
    for (const Announce::Held held : holder.announce.runs) reply.copies.push_back({held.run, peer});
  }
  std::ranges::sort(reply.copies);
  const auto copies = [&](Run run) {
    return std::ranges::equal_range(reply.copies, run, {}, &Entries::Copy::run).size();
  };
  const auto grant = [&](Run run) {
    if (claims_.try_emplace(run, Claim{reader, now + kClaimTerm}).second)
      reply.granted.push_back(run);
  };
  for (const Run run : request.claims) {
    // The same reader asks again only if the grant was lost.
    if (const auto held = claims_.find(run);
        held != claims_.end() && held->second.reader == reader) {
      claims_.erase(held);
    }
    if (Layout(id_.set).has(id_, run) && copies(run) == 0) grant(run);
  }
  for (const auto& [run, count] : wanted_) {
    if (!request.can_copy || reply.granted.size() >= kMaxCopiesGranted) break;
    if (copies(run) > 0 && copies(run) < count) grant(run);
  }
  for (const auto& [run, claim] : claims_) reply.loading.push_back(run);
  // Only a flood of surplus copies gets here. The first copy of every run is kept.
  for (size_t i = reply.copies.size(); reply.copies.size() > Entries::kMaxCopies; --i) {
    const auto copy = reply.copies.begin() + static_cast<ptrdiff_t>(i - 1);
    if (copy->run == copy[-1].run) reply.copies.erase(copy);
  }
  return reply;
}

void Shard::renew(const Peer& reader, Run run, Time now) {
  const auto found = claims_.find(run);
  if (found != claims_.end() && found->second.reader == reader)
    found->second.expires = now + kClaimTerm;
}

bool Shard::doubt(const Peer& holder, Time now) {
  const auto found = holders_.find(holder);
  if (found == holders_.end() || now < found->second.asked + kBetweenAsks) return false;
  found->second.asked = now;
  found->second.expires = std::min(found->second.expires, now + kDoubtTerm);
  return true;
}

bool Shard::expire(const Homes& homes, Time now) {
  std::erase_if(holders_, [&](const auto& each) {
    const auto& [peer, holder] = each;
    return holder.expires <= now || (now - holder.heard > 2 * epoch_ && !homes.is_member(peer));
  });
  std::erase_if(claims_, [&](const auto& claim) { return claim.second.expires <= now; });
  std::erase_if(readers_, [&](const auto& each) { return now - each.second.heard > 2 * epoch_; });
  return !holders_.empty() || !claims_.empty() || !readers_.empty();
}

Shard::Runs Shard::by_run() const {
  Runs runs;
  for (const auto& holder : holders_) {
    for (const Announce::Held held : holder.second.announce.runs) {
      runs[held.run].holders.push_back(&holder);
      runs[held.run].served += held.served;
    }
  }
  return runs;
}

size_t Shard::wanted(Run run) const {
  const auto found = wanted_.find(run);
  return found == wanted_.end() ? 1 : found->second;
}

uint64_t Shard::all_fetches() const {
  uint64_t fetches = 0;
  for (const auto& [peer, reader] : readers_) fetches += reader.fetches;
  return fetches;
}

// The mean load of the set's holders, by the readers' account: this shard's own holders are a
// biased sample. Readers that have only just begun report too little, so the sample sets a floor.
uint64_t Shard::fair_load() const {
  uint32_t holders = 1;
  for (const auto& [peer, reader] : readers_) holders = std::max(holders, reader.holders);
  std::vector<uint64_t> loads;
  for (const auto& [peer, holder] : holders_) loads.push_back(holder.announce.load);
  std::ranges::sort(loads);
  const auto in_epoch = [&](uint64_t rate) { return std::max<uint64_t>(rate * epoch_ / 1s, 1); };
  return std::clamp(std::max(all_fetches() / holders, loads.at(loads.size() / 4)),
                    in_epoch(kLightLoad), in_epoch(kHeavyLoad));
}

size_t Shard::copies_for(Run run, const Copies& copies, uint64_t fair) const {
  const size_t needed = (copies.served + fair - 1) / fair;
  const size_t before = wanted(run);
  uint64_t heaviest = 0;
  for (const auto* holder : copies.holders) {
    const Announce& announce = holder->second.announce;
    heaviest = std::max<uint64_t>(heaviest, announce.load);
    // A holder of many warm runs is relieved of the warmest one in each shard.
    if (announce.load > 2 * fair && copies.served > 0 &&
        std::ranges::max(announce.runs, {}, &Announce::Held::served).run == run) {
      return std::max(needed, copies.holders.size() + 1);
    }
  }
  if (copies.served == 0) return 1;
  // The margins keep a copy from coming and going with the noise in the counts.
  const uint64_t each = before > 1 ? copies.served / (before - 1) : fair;
  const bool can_spare = each < fair * 2 / 3 && heaviest + each / before < fair * 5 / 4;
  return std::max(needed, can_spare ? before - 1 : before);
}

// Extra copies add at most half of the set, and each shard has the part of that which it serves.
size_t Shard::most_extra_copies(const Runs& runs) const {
  uint64_t served = 1;
  for (const auto& [run, copies] : runs) served += copies.served;
  const uint64_t part = Layout(id_.set).runs() / 2 * served / std::max(served, all_fetches());
  return std::clamp<uint64_t>(part, 2, Entries::kMaxCopies - Layout::kMaxShardRuns);
}

void Shard::set_wanted(const Runs& runs) {
  const uint64_t fair = fair_load();
  // Each extra copy, by the load that the run's copies would bear without it.
  std::vector<std::pair<uint64_t, Run>> extras;
  const size_t most = most_extra_copies(runs);
  for (const auto& [run, copies] : runs) {
    const size_t count = std::min(copies_for(run, copies, fair), most + 1);
    for (size_t without = 1; without < count; ++without) {
      extras.emplace_back(copies.served / without, run);
    }
  }
  std::ranges::sort(extras, std::greater());
  extras.resize(std::min(extras.size(), most));
  wanted_.clear();
  for (const auto& [load, run] : extras) wanted_[run] = wanted(run) + 1;
}

std::vector<Entries::Copy> Shard::balance(Time now, std::set<Peer>& unheard) {
  if (holders_.empty()) return {};
  Runs runs = by_run();
  set_wanted(runs);
  std::vector<Entries::Copy> surplus;
  for (auto& [run, copies] : runs) {
    // A copy is never given up in favour of one whose holder may be dead. That may be the very
    // reason for a newer copy.
    if (copies.holders.size() <= wanted(run)) continue;
    Time newest = Time::min();
    for (const auto* holder : copies.holders) newest = std::max(newest, holder->second.grew);
    std::erase_if(copies.holders, [&](const auto* holder) {
      const Holder& each = holder->second;
      const bool is_quiet = each.heard < newest || now - each.heard > epoch_ * 5 / 4;
      if (is_quiet && each.announce.rest != 0) unheard.insert(holder->first);
      return is_quiet || each.asked != Time{};
    });
    std::ranges::sort(copies.holders, {}, [](const auto* holder) {
      return std::tie(holder->second.announce.reads, holder->second.announce.load, holder->first);
    });
    for (size_t i = wanted(run); i < copies.holders.size(); ++i) {
      surplus.push_back({run, copies.holders[i]->first});
    }
  }
  return surplus;
}

void Shard::report(SharedSetReport& report, bool first_home) const {
  for (const auto& [peer, holder] : holders_) report.named.insert(peer);
  report.label.learn(label_);
  if (!first_home) return;
  std::vector<Run> runs;
  for (const auto& [peer, holder] : holders_) {
    for (const Announce::Held held : holder.announce.runs) runs.push_back(held.run);
  }
  std::ranges::sort(runs);
  size_t copy = 0;
  for (size_t i = 0; i < runs.size(); ++i) {
    copy = i > 0 && runs[i] == runs[i - 1] ? copy + 1 : 0;
    (copy == 0                ? report.in_memory
     : copy < wanted(runs[i]) ? report.popular_copies
                              : report.surplus_copies) += Layout(id_.set).pages_in(runs[i]);
  }
}

}  // namespace pagelend

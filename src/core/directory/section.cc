#include "core/directory/section.h"

namespace pagelend {
namespace {

constexpr size_t kMaxCopiesGranted = 2;
constexpr Duration kBetweenAsks = 20ms;
/// Pages a second. Under the first, differences between providers are noise. Over the second, a
/// provider's link is about an eighth full, and more copies are due even if all are loaded alike.
constexpr uint64_t kLightLoad = 50;
constexpr uint64_t kHeavyLoad = 20'000;

bool has_run(const Announce& announce, Run run) {
  return std::ranges::binary_search(announce.runs, run, {}, &Announce::Held::run);
}

}  // namespace

Noted Section::announced(const Peer& provider, Announce announce, Time now) {
  std::erase_if(announce.runs, [&](auto held) { return !Layout(id_.set).has(id_, held.run); });
  std::ranges::sort(announce.runs, {}, &Announce::Held::run);
  label_.learn(std::exchange(announce.label, {}));
  Noted noted{id_, announce.serial, providers_.contains(provider), label_};
  Provider& entry = providers_[provider];
  std::erase_if(claims_, [&](const auto& claim) {
    return has_run(announce, claim.first) && !has_run(entry.announce, claim.first);
  });
  // One announcement may be lost, and with the wait for a sweep this is under three epochs.
  const Duration term = epoch_ * 9 / 4 * (1 + std::min(announce.rest, Layout(id_.set).sections()));
  const bool grows = !std::ranges::includes(entry.announce.runs, announce.runs, {},
                                            &Announce::Held::run, &Announce::Held::run);
  entry = {.announce = std::move(announce),
           .heard = now,
           .expires = now + term,
           .grew = grows ? now : entry.grew};
  if (entry.announce.runs.empty()) providers_.erase(provider);
  return noted;
}

Entries Section::look_up(const Peer& reader, const LookUp& request, Time now) {
  std::erase_if(providers_, [&](const auto& provider) { return provider.second.expires <= now; });
  std::erase_if(claims_, [&](const auto& claim) { return claim.second.expires <= now; });
  if (readers_.size() < kMaxReaders || readers_.contains(reader)) {
    readers_[reader] = {now, request.fetches, request.providers};
  }
  label_.learn(request.label);
  Entries reply{.section = id_,
                .reader = request.reader,
                .claimed = request.claims,
                .settled = now - since_ > epoch_,
                .readers = static_cast<uint32_t>(readers_.size())};
  for (const auto& [peer, provider] : providers_) {
    for (const Announce::Held held : provider.announce.runs)
      reply.copies.push_back({held.run, peer});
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

void Section::renew(const Peer& reader, Run run, Time now) {
  const auto found = claims_.find(run);
  if (found != claims_.end() && found->second.reader == reader)
    found->second.expires = now + kClaimTerm;
}

bool Section::doubt(const Peer& provider, Time now) {
  const auto found = providers_.find(provider);
  if (found == providers_.end() || now < found->second.asked + kBetweenAsks) return false;
  found->second.asked = now;
  found->second.expires = std::min(found->second.expires, now + kDoubtTerm);
  return true;
}

bool Section::expire(const Homes& homes, Time now) {
  std::erase_if(providers_, [&](const auto& each) {
    const auto& [peer, provider] = each;
    return provider.expires <= now || (now - provider.heard > 2 * epoch_ && !homes.is_member(peer));
  });
  std::erase_if(claims_, [&](const auto& claim) { return claim.second.expires <= now; });
  std::erase_if(readers_, [&](const auto& each) { return now - each.second.heard > 2 * epoch_; });
  return !providers_.empty() || !claims_.empty() || !readers_.empty();
}

Section::Runs Section::by_run() const {
  Runs runs;
  for (const auto& provider : providers_) {
    for (const Announce::Held held : provider.second.announce.runs) {
      runs[held.run].providers.push_back(&provider);
      runs[held.run].served += held.served;
    }
  }
  return runs;
}

size_t Section::wanted(Run run) const {
  const auto found = wanted_.find(run);
  return found == wanted_.end() ? 1 : found->second;
}

uint64_t Section::all_fetches() const {
  uint64_t fetches = 0;
  for (const auto& [peer, reader] : readers_) fetches += reader.fetches;
  return fetches;
}

// The mean load of the set's providers, by the readers' account: this section's own providers are a
// biased sample. Readers that have only just begun report too little, so the sample sets a floor.
uint64_t Section::fair_load() const {
  uint32_t providers = 1;
  for (const auto& [peer, reader] : readers_) providers = std::max(providers, reader.providers);
  std::vector<uint64_t> loads;
  for (const auto& [peer, provider] : providers_) loads.push_back(provider.announce.load);
  std::ranges::sort(loads);
  const auto in_epoch = [&](uint64_t rate) { return std::max<uint64_t>(rate * epoch_ / 1s, 1); };
  return std::clamp(std::max(all_fetches() / providers, loads.at(loads.size() / 4)),
                    in_epoch(kLightLoad), in_epoch(kHeavyLoad));
}

size_t Section::copies_for(Run run, const Copies& copies, uint64_t fair) const {
  const size_t needed = (copies.served + fair - 1) / fair;
  const size_t before = wanted(run);
  uint64_t heaviest = 0;
  for (const auto* provider : copies.providers) {
    const Announce& announce = provider->second.announce;
    heaviest = std::max<uint64_t>(heaviest, announce.load);
    // A provider of many warm runs is relieved of the warmest one in each section.
    if (announce.load > 2 * fair && copies.served > 0 &&
        std::ranges::max(announce.runs, {}, &Announce::Held::served).run == run) {
      return std::max(needed, copies.providers.size() + 1);
    }
  }
  if (copies.served == 0) return 1;
  // The margins keep a copy from coming and going with the noise in the counts.
  const uint64_t each = before > 1 ? copies.served / (before - 1) : fair;
  const bool can_spare = each < fair * 2 / 3 && heaviest + each / before < fair * 5 / 4;
  return std::max(needed, can_spare ? before - 1 : before);
}

// Extra copies add at most half of the set, and each section has the part of that which it serves.
size_t Section::most_extra_copies(const Runs& runs) const {
  uint64_t served = 1;
  for (const auto& [run, copies] : runs) served += copies.served;
  const uint64_t part = Layout(id_.set).runs() / 2 * served / std::max(served, all_fetches());
  return std::clamp<uint64_t>(part, 2, Entries::kMaxCopies - Layout::kMaxSectionRuns);
}

void Section::set_wanted(const Runs& runs) {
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

std::vector<Entries::Copy> Section::balance(Time now, std::set<Peer>& unheard) {
  if (providers_.empty()) return {};
  Runs runs = by_run();
  set_wanted(runs);
  std::vector<Entries::Copy> surplus;
  for (auto& [run, copies] : runs) {
    // A copy is never given up in favour of one whose provider may be dead. That may be the very
    // reason for a newer copy.
    if (copies.providers.size() <= wanted(run)) continue;
    Time newest = Time::min();
    for (const auto* provider : copies.providers) newest = std::max(newest, provider->second.grew);
    std::erase_if(copies.providers, [&](const auto* provider) {
      const Provider& each = provider->second;
      const bool is_quiet = each.heard < newest || now - each.heard > epoch_ * 5 / 4;
      if (is_quiet && each.announce.rest != 0) unheard.insert(provider->first);
      return is_quiet || each.asked != Time{};
    });
    std::ranges::sort(copies.providers, {}, [](const auto* provider) {
      return std::tie(provider->second.announce.reads, provider->second.announce.load,
                      provider->first);
    });
    for (size_t i = wanted(run); i < copies.providers.size(); ++i) {
      surplus.push_back({run, copies.providers[i]->first});
    }
  }
  return surplus;
}

void Section::report(SharedSetReport& report, bool first_home) const {
  for (const auto& [peer, provider] : providers_) report.named.insert(peer);
  report.label.learn(label_);
  if (!first_home) return;
  std::vector<Run> runs;
  for (const auto& [peer, provider] : providers_) {
    for (const Announce::Held held : provider.announce.runs) runs.push_back(held.run);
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

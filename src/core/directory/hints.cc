#include "core/directory/hints.h"

namespace pagelend {
namespace {

/// How long the lack of a provider is believed, while a section is being loaded and otherwise.
constexpr Duration kTrustChanging = 2ms;
constexpr Duration kTrustSteady = 100ms;
/// So that readers which wait for one load ask its home 10,000 times a second at most.
constexpr Duration kTrustForEachReader = 100us;
/// Longer than a home takes to check a doubt.
constexpr Duration kRefutedFor = 250ms;
constexpr Duration kBetweenDoubts = 10ms;

}  // namespace

Hints::Hints(Context& context, Links& links, const Homes& homes, DirectoryCounters& counters,
             Duration epoch, const SetId& set, const Label& label, uint32_t reader,
             std::function<bool()> can_copy)
    : context_(context),
      links_(links),
      homes_(homes),
      counters_(counters),
      epoch_(epoch),
      layout_(set),
      label_(label),
      reader_(reader),
      can_copy_(std::move(can_copy)),
      sections_(layout_.sections()) {}

std::span<const Entries::Copy> Hints::copies(Run run) const {
  const std::span<const Entries::Copy> all = sections_[layout_.section_of(run).number].copies;
  const size_t first = run < places_.size() ? std::min<size_t>(places_[run], all.size()) : 0;
  size_t end = first;
  while (end < all.size() && all[end].run == run) ++end;
  return all.subspan(first, end - first);
}

// Choosing the provider that this reader has asked least lets a popular run's copies even out the
// load.
std::optional<Peer> Hints::provider(Run run) const {
  const auto cost = [this](const Entries::Copy& copy) {
    return std::pair(links_.health(copy.provider), providers_.at(copy.provider).fetches);
  };
  const auto all = copies(run);
  const auto best = std::ranges::min_element(all, {}, cost);
  if (best == all.end() || links_.health(best->provider) == Health::lost) return std::nullopt;
  return best->provider;
}

std::vector<Peer> Hints::providers(Run run) const {
  std::vector<Peer> peers;
  for (const Entries::Copy& copy : copies(run)) peers.push_back(copy.provider);
  return peers;
}

std::optional<Peer> Hints::former_provider(Run run) const {
  if (const auto lost = copies(run); !lost.empty()) return lost.front().provider;
  const auto found = former_.find(run);
  return found == former_.end() ? std::nullopt : std::optional(found->second);
}

bool Hints::loading(Run run) const {
  const Known& section = sections_[layout_.section_of(run).number];
  return context_.now() < section.answered + kTrustSteady &&
         std::ranges::binary_search(section.loading, run);
}

void Hints::used(Run run, const Peer& provider) {
  const Time now = context_.now();
  if (now >= epoch_ends_) {
    fetches_before_ = std::exchange(fetches_, 0);
    epoch_ends_ = now + epoch_;
    for (auto& [peer, each] : providers_) each.fetches /= 2;
  }
  ++fetches_;
  if (const auto found = providers_.find(provider); found != providers_.end())
    ++found->second.fetches;
  const Known& section = known(run);
  if (now < section.awaited_until) return;
  if (links_.health(provider) != Health::answering) {
    if (now > section.answered + kBetweenDoubts) ask(run, {.doubted = provider});
  } else if (now > section.answered + (section.changing ? kTrustSteady : epoch_)) {
    ask(run, {});
  }
}

void Hints::refute(Run run, const Peer& provider) {
  Known& section = known(run);
  std::vector<Entries::Copy> rest = section.copies;
  std::erase(rest, Entries::Copy{run, provider});
  replace_copies(section, std::move(rest));
  section.changing = true;
  if (refuted_.try_emplace({run, provider}, context_.now() + kRefutedFor).second) {
    section.answered = Time::min();
    ask(run, {.doubted = provider});
  }
}

void Hints::drop_guesses(Run run) {
  Known& section = known(run);
  if (section.guessed.empty()) return;
  std::vector<Entries::Copy> named;
  std::ranges::set_difference(section.copies, std::exchange(section.guessed, {}),
                              std::back_inserter(named));
  replace_copies(section, std::move(named));
}

Duration Hints::trust_while_changing() const {
  return std::clamp(readers_ * kTrustForEachReader, kTrustChanging, kTrustSteady / 2);
}

bool Hints::inquire(Run run) {
  const Known& section = known(run);
  if (context_.now() <
      section.answered + (section.changing ? trust_while_changing() : kTrustSteady))
    return false;
  if (context_.now() >= section.awaited_until) ask(run, {});
  return links_.health(homes_.for_reading(layout_.section_of(run))) == Health::answering;
}

void Hints::claim(std::vector<Run> runs) {
  const Run first = runs.front();
  ask(first, {.claims = std::move(runs)});
}

void Hints::renew_claim(Run run) {
  context_.router.send(homes_.for_reading(layout_.section_of(run)),
                       StillLoading{layout_.set(), run});
}

void Hints::ask(Run run, LookUp request) {
  for (const Entries::Copy& copy : copies(run)) {
    if (links_.health(copy.provider) == Health::lost) request.doubted = copy.provider;
  }
  request.section = layout_.section_of(run);
  request.label = label_;
  request.reader = reader_;
  request.can_copy = can_copy_();
  request.fetches = std::max(fetches_, fetches_before_);
  request.providers = static_cast<uint32_t>(providers_.size());
  const Peer home = homes_.for_reading(request.section);
  context_.router.send(home, request);
  links_.asked(home);
  known(run).awaited_until = context_.now() + links_.patience(home);
  ++counters_.lookups;
}

void Hints::receive(const Peer& from, Entries& entries) {
  links_.heard(from);
  readers_ = entries.readers;
  const Time now = context_.now();
  std::erase_if(refuted_, [&](const auto& each) { return each.second <= now; });
  bool disputed = false;
  std::erase_if(entries.copies, [&](const Entries::Copy& copy) {
    disputed |= refuted_.contains(copy);
    return refuted_.contains(copy) || !copy.provider.boot;
  });
  Known& section = sections_.at(entries.section.number);
  section.guessed.clear();
  if (!entries.settled) {
    std::ranges::sort(entries.copies);
    std::ranges::set_difference(section.copies, entries.copies,
                                std::back_inserter(section.guessed));
    // A new home may not have heard from a provider that this reader knows to be there.
    for (const Entries::Copy& copy : section.guessed) {
      if (links_.health(copy.provider) != Health::lost) entries.copies.push_back(copy);
    }
  }
  std::ranges::sort(entries.copies);
  entries.copies.erase(std::ranges::unique(entries.copies).begin(), entries.copies.end());
  std::ranges::sort(entries.loading);
  for (const Entries::Copy& copy : section.copies) {
    if (!std::ranges::binary_search(entries.copies, copy.run, {}, &Entries::Copy::run)) {
      former_[copy.run] = copy.provider;
    }
  }
  for (const Entries::Copy& copy : entries.copies) former_.erase(copy.run);
  replace_copies(section, std::move(entries.copies));
  section.loading = std::move(entries.loading);
  if (!section.loading.empty()) saw_loading_ = now;
  section.answered = now;
  section.awaited_until = {};
  section.changing = disputed || !section.loading.empty();
}

void Hints::replace_copies(Known& section, std::vector<Entries::Copy> copies) {
  std::vector<Entries::Copy> changes;
  if (changed)
    std::ranges::set_symmetric_difference(section.copies, copies, std::back_inserter(changes));
  for (const Entries::Copy& copy : copies) ++providers_[copy.provider].copies;
  for (const Entries::Copy& copy : std::exchange(section.copies, std::move(copies))) {
    if (--providers_.at(copy.provider).copies == 0) providers_.erase(copy.provider);
  }
  for (size_t at = section.copies.size(); at-- > 0;) {
    if (const Run run = section.copies[at].run; run < places_.size() && &known(run) == &section)
      places_[run] = static_cast<uint16_t>(at);
  }
  for (const Entries::Copy& copy : changes) {
    if (copy.run < layout_.runs()) changed(copy.run);
  }
}

}  // namespace pagelend

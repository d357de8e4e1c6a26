#include "core/replicas/stripes.h"

namespace pagelend {
namespace {

/// Four pages to a stripe take a quarter more memory. More are slower to rebuild.
constexpr size_t kUsualWidth = 4;
constexpr size_t kMaxWidth = 8;
/// The pages that come for so many fit in a link's queue.
constexpr size_t kRebuiltAtOnce = 32;
constexpr Duration kPatience = 30ms;
/// A lender that is merely late must not send pages to the disk. A dead one is lost by then.
constexpr int kMostTries = 5;

/// It notices another version, or a page that the kernel has emptied. The owner's check is what
/// keeps a wrong page out.
uint32_t sum_of(Bytes page) {
  uint64_t sum = 0;
  for (size_t at = 0; at + sizeof sum <= page.size(); at += sizeof sum) {
    uint64_t word = 0;
    std::memcpy(&word, page.data() + at, sizeof word);
    sum += word;
  }
  return static_cast<uint32_t>(mix(sum));
}

}  // namespace

Stripes::Stripes(Context& context, HostedPages& pages)
    : context_(context),
      pages_(pages),
      withdrawals_(context, 0ms),
      losses_(context, 10ms),
      ask_(context.timers, [this] { ask_for_more(); }) {}

void Stripes::add(const Peer& lender, uint64_t rack, const Key& key, Bytes page, size_t room) {
  take_out(key);
  if (members_ == 0) rack_bits_.clear();
  const uint32_t bit = rack_bits_.try_emplace(rack, 1U << rack_bits_.size() % 32).first->second;
  const std::optional<PageIndex> stripe = choose(bit, room);
  if (!stripe) return losses_.add(lender, key.set, key.index);
  const auto set = sets_.try_emplace(key.set, Set{.lender = lender, .rack_bit = bit}).first;
  set->second.stripe_of[key.index] = *stripe;
  set->second.runs[key.index / kRunPages] |= bit_of(key.index);
  unlist(*stripe);
  stripes_[*stripe].members.push_back({set, key.index, sum_of(page)});
  stripes_[*stripe].racks |= set->second.rack_bit;
  ++members_;
  ++set->second.pages;
  list(*stripe);
  fold(*stripe, page);
}

std::optional<PageIndex> Stripes::choose(uint32_t rack_bit, size_t room) {
  // Stripes widen before memory runs out, or each new hosted page would dissolve one.
  const size_t width = room > pages_.size(kSet) / 8 ? kUsualWidth : kMaxWidth;
  for (const auto& [kind, stripes] : by_racks_) {
    if (kind.first >= width) break;
    if ((kind.second & rack_bit) == 0) return stripes.back();
  }
  if (room == 0) return std::nullopt;
  if (unused_.empty()) {
    stripes_.emplace_back();
    return stripes_.size() - 1;
  }
  const PageIndex stripe = unused_.back();
  unused_.pop_back();
  return stripe;
}

void Stripes::fold(PageIndex stripe, Bytes page) {
  scratch_.assign(page.begin(), page.end());
  if (pages_.contains({kSet, stripe})) {
    auto at = scratch_.begin();
    for (const Bytes piece : pages_.as_stored({kSet, stripe}))
      at = std::transform(piece.begin(), piece.end(), at, at, std::bit_xor());
  }
  pages_.put({kSet, stripe}, scratch_, 0);
}

void Stripes::take_out(const Key& key, Bytes page) {
  const std::optional<PageIndex> stripe = stripe_of(key);
  if (!stripe) return;
  const std::vector<Member>& members = stripes_[*stripe].members;
  const auto member = std::ranges::find_if(members, [&](const Member& each) {
    return each.index == key.index && each.set->first == key.set;
  });
  const bool is_sound = !page.empty() && member->sum == sum_of(page);
  const auto place = static_cast<size_t>(member - members.begin());
  remove(*stripe, place);
  if (!is_sound || members.empty()) return dissolve(*stripe);
  fold(*stripe, page);
  if (!stripes_[*stripe].rebuilding) return;
  if (members.size() == 1) return finish(*stripe);
  if (place != 0) return;
  // The wanted page's lender was only paused. Nothing else would end this rebuild.
  stripes_[*stripe].rebuilding = false;
  list(*stripe);
  ask_.soon();
}

void Stripes::remove(PageIndex stripe, size_t member) {
  std::vector<Member>& members = stripes_[stripe].members;
  const auto [set, index, sum] = members[member];
  unlist(stripe);
  members.erase(members.begin() + static_cast<ptrdiff_t>(member));
  stripes_[stripe].racks &= ~set->second.rack_bit;
  list(stripe);
  --members_;
  set->second.stripe_of.erase(index);
  uint32_t& run = set->second.runs[index / kRunPages];
  run &= ~bit_of(index);
  if (run == 0) set->second.runs.erase(index / kRunPages);
  if (--set->second.pages == 0) sets_.erase(set);
}

void Stripes::dissolve(PageIndex stripe) {
  for (const auto& members = stripes_[stripe].members; !members.empty(); remove(stripe, 0)) {
    losses_.add(members[0].set->second.lender, members[0].set->first, members[0].index);
  }
  if (std::exchange(stripes_[stripe], {}).rebuilding) ask_.soon();
  unused_.push_back(stripe);
  pages_.erase({kSet, stripe});
}

bool Stripes::erase_some(const SetId& set, size_t pages) {
  if (!sets_.contains(set)) return true;
  for (const PageIndex index : sets_.at(set).stripe_of.runs(0, pages)) take_out({set, index});
  return !sets_.contains(set);
}

void Stripes::list(PageIndex stripe) {
  Stripe& each = stripes_[stripe];
  if (each.members.empty() || each.rebuilding) return;
  std::vector<PageIndex>& alike = by_racks_[{each.members.size(), each.racks}];
  each.place = alike.size() & INT32_MAX;
  alike.push_back(stripe);
}

void Stripes::unlist(PageIndex stripe) {
  const Stripe& each = stripes_[stripe];
  if (each.members.empty() || each.rebuilding) return;
  const auto alike = by_racks_.find({each.members.size(), each.racks});
  stripes_[alike->second[each.place] = alike->second.back()].place = each.place;
  alike->second.pop_back();
  if (alike->second.empty()) by_racks_.erase(alike);
}

bool Stripes::can_be_solved(const Key& key) const {
  return std::ranges::none_of(stripes_[stripe_of(key).value()].members, [&](const Member& each) {
    return each.set->first != key.set && is_lost(each.set->second.lender);
  });
}

void Stripes::rebuild(const Key& key, bool is_urgent) {
  const std::optional<PageIndex> stripe = stripe_of(key);
  if (!stripe) return;
  std::vector<Member>& members = stripes_[*stripe].members;
  const auto is_wanted = [&](const Member& each) {
    return each.index == key.index && each.set->first == key.set;
  };
  if (stripes_[*stripe].rebuilding) {
    if (is_urgent && is_wanted(members.front())) wanted_.push_back(key);
    return;
  }
  if (members.size() == 1) return finish(*stripe);
  if (!can_be_solved(key)) return;
  unlist(*stripe);
  stripes_[*stripe].rebuilding = true;
  // The wanted page comes first, which is how `take_out` knows it.
  std::ranges::partition(members, is_wanted);
  is_urgent ? wanted_.push_back(key) : wanted_.push_front(key);
  ask_.soon();
}

void Stripes::finish(PageIndex stripe) {
  const Member& last = stripes_[stripe].members.front();
  const Key key{last.set->first, last.index};
  pages_.copy({kSet, stripe}, scratch_);
  take_out(key);
  pages_.put(key, scratch_, 0);
}

void Stripes::withdraw_others(const Key& key) {
  for (const auto& [set, index, sum] : stripes_[stripe_of(key).value()].members) {
    if (set->first != key.set) withdrawals_.add(set->second.lender, set->first, index);
  }
}

// Of those that faults want the newest go first, since somebody still waits for them.
void Stripes::ask_for_more() {
  const Time now = context_.now();
  const auto give_up = [this](const Key& key) {
    const PageIndex stripe = stripe_of(key).value();
    stripes_[stripe].rebuilding = false;
    list(stripe);
    return true;
  };
  std::erase_if(under_way_, [&](const Rebuild& each) {
    if (!is_rebuilding(each.key)) return true;
    return now >= each.asked + kPatience &&
           (each.tries == kMostTries || !can_be_solved(each.key)) && give_up(each.key);
  });
  for (; !wanted_.empty() && under_way_.size() < kRebuiltAtOnce; wanted_.pop_back()) {
    const Key& key = wanted_.back();
    const auto is_same = [&](const Rebuild& each) {
      return each.key.index == key.index && each.key.set == key.set;
    };
    if (!is_rebuilding(key) || std::ranges::any_of(under_way_, is_same)) continue;
    can_be_solved(key) ? under_way_.push_back({key, now - kPatience, 0}) : void(give_up(key));
  }
  for (Rebuild& each : under_way_) {
    if (now >= each.asked + kPatience) {
      each = {each.key, now, each.tries + 1};
      withdraw_others(each.key);
    }
    ask_.no_later_than(each.asked + kPatience);
  }
  settled();
}

bool Stripes::is_rebuilding(const Key& key) const {
  const std::optional<PageIndex> stripe = stripe_of(key);
  return stripe && stripes_[*stripe].rebuilding;
}

std::optional<PageIndex> Stripes::stripe_of(const Key& key) const {
  const auto set = sets_.find(key.set);
  if (set == sets_.end()) return std::nullopt;
  const PageIndex* found = set->second.stripe_of.find(key.index);
  return found == nullptr ? std::nullopt : std::optional(*found);
}

uint32_t Stripes::mask(const SetId& set, uint32_t run) const {
  const auto found = sets_.find(set);
  if (found == sets_.end()) return 0;
  const uint32_t* pages = found->second.runs.find(run);
  return pages == nullptr ? 0 : *pages;
}

std::vector<RunMask> Stripes::runs(const SetId& set, size_t limit, uint32_t first) const {
  std::vector<RunMask> all;
  if (const auto found = sets_.find(set); found != sets_.end()) {
    for (const uint32_t run : found->second.runs.runs(first, limit))
      all.push_back({run, mask(set, run)});
  }
  return all;
}

size_t Stripes::size(const SetId& set) const {
  const auto found = sets_.find(set);
  return found == sets_.end() ? 0 : found->second.pages;
}

}  // namespace pagelend

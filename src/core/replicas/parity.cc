#include "core/replicas/parity.h"

#include <cstring>

namespace pagelend {
namespace {

constexpr SetId kStripes{};
/// A rebuild whose answers have not come by then starts again when it is next asked for.
constexpr Duration kLongestRebuild = 20ms;

void fold_in(std::vector<std::byte>& sum, Bytes page) {
  sum.resize(page.size());
  for (size_t at = 0; at + sizeof(uint64_t) <= page.size(); at += sizeof(uint64_t)) {
    uint64_t words[2];
    std::memcpy(&words[0], &sum[at], sizeof(uint64_t));
    std::memcpy(&words[1], &page[at], sizeof(uint64_t));
    words[0] ^= words[1];
    std::memcpy(&sum[at], &words[0], sizeof(uint64_t));
  }
}

}  // namespace

Parity::Parity(Context& context, HostedPages& pages) : context_(context), pages_(pages) {
  context.router.on<StoredPage>(
      [this](const Peer&, const StoredPage& reply, Bytes page) { receive(reply, page); });
}

std::vector<std::byte> Parity::sum_of(StripeId stripe) const {
  std::vector<std::byte> sum;
  if (!pages_.contains({kStripes, stripe})) return sum;
  for (const Bytes piece : pages_.as_stored({kStripes, stripe})) {
    sum.insert(sum.end(), piece.begin(), piece.end());
  }
  return sum;
}

void Parity::add(const Peer& lender, uint64_t mirror, const Key& key, Bytes page) {
  if (const auto old = stripe_of_[key.set].find(key.index); old != stripe_of_[key.set].end()) {
    drop(old->second);
  }
  StripeId& next = next_[lender];
  while (stripes_[next].size() == kWidth) ++next;
  const StripeId stripe = next++;
  if (!pages_.contains({kStripes, stripe})) drop(stripe);
  std::vector<std::byte> sum = sum_of(stripe);
  fold_in(sum, page);
  pages_.put({kStripes, stripe}, sum, 0);
  stripes_[stripe].push_back({lender, mirror, key});
  stripe_of_[key.set][key.index] = stripe;
}

void Parity::remove(const Key& key, Bytes page) {
  pages_.erase(key);
  const auto set = stripe_of_.find(key.set);
  if (set == stripe_of_.end() || !set->second.contains(key.index)) return;
  const StripeId stripe = set->second.at(key.index);
  std::vector<std::byte> sum = sum_of(stripe);
  if (sum.empty() || stripes_.at(stripe).size() == 1) return drop(stripe);
  fold_in(sum, page);
  pages_.put({kStripes, stripe}, sum, 0);
  set->second.erase(key.index);
  std::erase_if(stripes_.at(stripe), [&](const Member& member) {
    return member.key.set == key.set && member.key.index == key.index;
  });
}

void Parity::drop(StripeId stripe) {
  for (const Member& member : stripes_[stripe]) stripe_of_[member.key.set].erase(member.key.index);
  stripes_.erase(stripe);
  pages_.erase({kStripes, stripe});
}

void Parity::forget(const SetId& set) {
  const auto members = stripe_of_[set];
  for (const auto& [index, stripe] : members) drop(stripe);
  stripe_of_.erase(set);
}

size_t Parity::size(const SetId& set) const {
  const auto found = stripe_of_.find(set);
  return found == stripe_of_.end() ? 0 : found->second.size();
}

bool Parity::rebuild(const SetId& set, std::span<const PageIndex> indexes,
                     std::function<void()> done) {
  const auto members = stripe_of_.find(set);
  if (members == stripe_of_.end()) return false;
  const auto waiter = std::make_shared<Waiter>(Waiter{.done = std::move(done)});
  for (const PageIndex index : indexes) {
    const auto found = members->second.find(index);
    if (found == members->second.end() || pages_.contains({set, index})) continue;
    const StripeId stripe = found->second;
    if (!pages_.contains({kStripes, stripe})) continue;
    if (stripes_.at(stripe).size() == 1) {
      pages_.put({set, index}, sum_of(stripe), 0);
      continue;
    }
    Rebuild& rebuild = rebuilds_[stripe];
    if (rebuild.awaited == 0 || context_.now() - rebuild.began > kLongestRebuild) {
      rebuild = {.key = {set, index}, .began = context_.now()};
      begin(stripe, rebuild);
    }
    rebuild.waiters.push_back(waiter);
    ++waiter->pages;
  }
  return waiter->pages > 0;
}

void Parity::begin(StripeId stripe, Rebuild& rebuild) {
  rebuild.sum = sum_of(stripe);
  for (const auto& [lender, mirror, key] : stripes_.at(stripe)) {
    if (key.set == rebuild.key.set) continue;
    ++rebuild.awaited;
    context_.router.send(lender,
                         FetchStored{stripe, Mirror{.id = mirror}.name_of(key.set), key.index});
  }
}

void Parity::receive(const StoredPage& reply, Bytes page) {
  const auto found = rebuilds_.find(reply.stripe);
  if (found == rebuilds_.end() || page.size() != found->second.sum.size()) return;
  fold_in(found->second.sum, page);
  if (--found->second.awaited > 0) return;
  const Rebuild rebuilt = std::move(rebuilds_.extract(found).mapped());
  pages_.put(rebuilt.key, rebuilt.sum, 0);
  for (const auto& waiter : rebuilt.waiters) {
    if (--waiter->pages == 0) waiter->done();
  }
}

}  // namespace pagelend

#include "core/epochs/budget.h"

#include <utility>

#include "core/lender/messages.h"

namespace pagelend {
namespace {

constexpr size_t kMaxAccounts = 96;
constexpr size_t kRegulars = 24;
constexpr size_t kMaxSilent = 256;
constexpr double kMaxShare = 0.5;
/// However busy the cluster, this part of its weight is shared equally, for jobs that start.
constexpr double kEqualPart = 1.0 / 8;
/// Earned places beyond this many lapse with a new plan, which has granted them to others.
constexpr size_t kEarnedKept = 16;
/// Memory is scarce when less than this part of the pool is free.
constexpr double kScarce = 1.0 / 4;
/// Where there are lenders enough for stripes, duplicates leave this part for those.
constexpr double kLeftForStripes = 0.3;
constexpr uint32_t kLendersForStripes = 4;
/// After a plan, all nodes' refills together count on this much of a lender's scarce memory.
constexpr double kBurstPages = 256;
constexpr double kPagesASecond = 75'000;
/// A grant is spent within this, and a lender that granted nothing is left alone for as long.
constexpr Duration kGrantHolds = 2ms;

/// Of its own rack, a node uses this many lenders beside its regulars, and asks this many an epoch.
constexpr size_t kRegularsInRack = 16;
constexpr size_t kAskedInRack = 16;
/// A lender in the rack weighs this many times another, and that one as many times a far one.
constexpr size_t kNearer = 32;
constexpr Duration kFarFor = 60s;

double real(uint64_t pages) { return static_cast<double>(pages); }

/// The fewer of a rack's nodes lend, the more owners each would draw, and the less it may weigh.
size_t most_nearness(const auto& accounts, size_t rack_nodes) {
  if (rack_nodes == 0) return kNearer;
  const auto lenders = static_cast<size_t>(
      std::ranges::count_if(accounts, [](const auto& at) { return at.in_rack && !at.closed; }));
  return kNearer * std::max<size_t>(kNearer * lenders / std::min(rack_nodes, kAskedInRack), 1);
}

}  // namespace

Budget::Budget(Context& context, Duration epoch, size_t node_pages, const Roster& roster, bool lend)
    : context_(context),
      epoch_(epoch),
      bulk_(std::min<size_t>(node_pages / 32, 256)),
      roster_(roster),
      lend_(lend),
      demand_(context.now(), epoch) {}

AgeHistogram Budget::report() { return reported_ = demand_.take(context_.now()); }

void Budget::adopt(const Plan& plan) {
  totals_ = plan.totals;
  const uint64_t own = std::min({own_free_, totals_.free, totals_.pool});
  totals_.free -= own;
  totals_.pool -= own;
  needs_.adopt(plan.relief);
  admission_.adopt(plan.round.number, plan.admitted, plan.user_limits, plan.given_up);
  contested_ = totals_.shortage || totals_.demand > totals_.weight;
  fleeting_ = totals_.shortage && plan.hurry;
  // Places that were earned while victims were too old would otherwise all be taken at once.
  if (plan.cutoff > cutoff_) {
    earlier_cutoff_ = cutoff_;
    risen_ = context_.now() + epoch_ / 8 * static_cast<int64_t>(context_.random() % 1024) / 1024;
  }
  cutoff_ = plan.cutoff;
  adopted_ = context_.now();
  slack_ = std::max<size_t>(slack_for(totals_.pool / std::max(totals_.lenders, 1U)), 1);
  const double weight = real(totals_.weight);
  const double equal = std::max({weight - real(totals_.demand), weight * kEqualPart, 1.0});
  const double claim =
      real(reported_.total() - reported_.at_least(cutoff_)) + equal / std::max(totals_.nodes, 1U);
  share_ = std::min(claim / (real(totals_.demand) + equal), 1.0);
  totals_.weight -= std::min(own_weight_, totals_.weight);

  carry_over();
  rack_asked_ = false;
  auto regulars = static_cast<size_t>(std::ranges::count_if(
      accounts_, [](const Account& account) { return account.regular && !account.in_rack; }));
  for (const Pick& pick : plan.sample) {
    const Peer* lender = roster_.find(pick.weight.lender);
    const uint64_t room = pick.weight.amount.pages();
    if (lender == nullptr || room == 0 || std::ranges::count(silent_, *lender) > 0) continue;
    const double stands_for = real(pick.mass.pages()) / real(room);
    if (Account* account = open(*lender, share_ * stands_for)) {
      account->weight = account->room = room;
      account->credit = account->share_of(real(room));
      account->stands_for = stands_for;
      if (regulars < kRegulars && !std::exchange(account->regular, true)) ++regulars;
    }
  }
}

void Budget::set_racks(Racks racks) {
  racks_ = std::move(racks);
  own_rack_ = racks_.beside(context_.self.address);
}

// Their answers open accounts, as every word of a lender's room does.
void Budget::ask_rack() {
  if (own_rack_.empty() || std::exchange(rack_asked_, true)) return;
  const auto is_used = [](const Account& at) { return at.in_rack && at.credit > 0; };
  if (std::cmp_greater_equal(std::ranges::count_if(accounts_, is_used), kRegularsInRack)) return;
  std::ranges::shuffle(own_rack_, context_.random);
  for (const Address& node : std::span(own_rack_).first(std::min(own_rack_.size(), kAskedInRack))) {
    const Peer* member = roster_.find(node);
    if (member != nullptr && find(*member) == nullptr) context_.router.send(*member, Probe{});
  }
}

void Budget::set_far(const Peer& lender, bool far) {
  far ? void(far_until_[lender] = context_.now() + kFarFor) : void(far_until_.erase(lender));
  if (Account* account = find(lender)) account->far = far;
}

size_t Budget::nearness(const Account& account) {
  if (account.far) return 1;
  return account.in_rack ? kNearer * kNearer : kNearer;
}

// A regular that the new sample lacks has no new credit until its next reply.
void Budget::carry_over() {
  const auto gone = [this](const Peer& lender) { return !roster_.contains(lender); };
  std::erase_if(silent_, gone);
  std::erase_if(far_until_, [this](const auto& far) { return far.second < context_.now(); });
  for (Account& account : accounts_) {
    const Account old = std::exchange(
        account, {.lender = account.lender, .earned = std::min(account.earned, kEarnedKept)});
    account.in_rack = old.in_rack;
    account.far = far_until_.contains(account.lender);
    if (!old.regular || !old.heard) continue;
    account.regular = true;
    account.stands_for = old.stands_for;
    open(account.lender, share_ * old.stands_for);
    account.credit = std::min(old.credit, account.share_of(real(old.room)));
  }
  std::erase_if(accounts_, [&](const Account& at) {
    return (at.earned == 0 && !at.regular) || gone(at.lender);
  });
  std::ranges::stable_partition(accounts_, &Account::regular);
  accounts_.resize(std::min(accounts_.size(), kMaxAccounts / 2));
}

bool Budget::would_place(Age age) {
  // Contested memory is soon taken by victims, which cost no read.
  if (age == kAgeBuckets - 1) return free_credit() > real(contested_ ? 2 * bulk_ : bulk_);
  // Even in an earned place, a page that is this old would be the next to be displaced.
  const bool admitted = admits(age);
  const bool would =
      (admitted || age == cutoff()) && std::ranges::any_of(accounts_, [&](const Account& account) {
        return assured(account) > 0 || (admitted && (due(account) > 0 || obtainable(account) > 0));
      });
  if (!would) demand_.wanted(age);
  // They have not given way in time, so duplicates must.
  if (!would && admitted) totals_.unused = 0;
  return would;
}

// Earned places go first, because the next plan would grant them to others. Then come lenders that
// can take all the pages, to keep neighbours together.
std::optional<Peer> Budget::draw(size_t pages, Age age) {
  if (!accounts_.empty()) ask_rack();
  pages = std::max<size_t>(pages, 1);
  const size_t most = most_nearness(accounts_, own_rack_.size());
  const bool admitted = admits(age);
  for (const auto& [least, with_credit] :
       {std::pair{pages, false}, {pages, admitted}, {1, false}, {1, admitted}}) {
    const auto chances = [&, least = least, with_credit = with_credit](const Account& account) {
      const size_t budget = assured(account) + (with_credit ? due(account) : 0);
      return budget >= least ? budget * std::min(nearness(account), most) : 0;
    };
    const auto of_regulars = [&](const Account& at) { return at.regular ? chances(at) : 0; };
    if (const auto lender = draw_by(of_regulars)) return lender;
    if (const auto lender = draw_by(chances)) return lender;
  }
  if (age > 0) demand_.wanted(age);
  return std::nullopt;
}

// One with under a quarter of the mean room would be full before it had its part.
std::optional<Peer> Budget::draw_among(const std::function<bool(const Peer&)>& suits) {
  size_t room = 0;
  for (const Account& account : accounts_) room += account.room;
  return draw_by([&](const Account& at) {
    return 4 * at.room * accounts_.size() >= room && suits(at.lender) ? at.room : 0;
  });
}

std::optional<Peer> Budget::draw_to_ask(Age age) {
  if (!admits(age)) return std::nullopt;
  const size_t most = most_nearness(accounts_, own_rack_.size());
  return draw_by([&](const Account& at) { return obtainable(at) * std::min(nearness(at), most); });
}

void Budget::granted(const Peer& lender, size_t pages) {
  Account* account = find(lender);
  if (account == nullptr) return;
  account->granted = pages;
  account->granted_until = context_.now() + kGrantHolds;
  account->pause = pages > 0 ? 0ms : std::max(2 * account->pause, kGrantHolds);
  account->ask_after = context_.now() + account->pause;
}

template <class Chances>
std::optional<Peer> Budget::draw_by(Chances chances) {
  size_t total = 0;
  for (const Account& account : accounts_) total += chances(account);
  if (total == 0) return std::nullopt;
  size_t ticket = context_.random() % total;
  for (const Account& account : accounts_) {
    if (ticket < chances(account)) return account.lender;
    ticket -= chances(account);
  }
  return std::nullopt;
}

size_t Budget::assured(const Account& account) const {
  return account.earned + (context_.now() < account.granted_until ? account.granted : 0);
}

size_t Budget::obtainable(const Account& account) const {
  return context_.now() < account.ask_after ? 0 : account.room - std::min(account.room, slack_);
}

bool Budget::spend(const Peer& lender, Age age) {
  Account* account = find(lender);
  if (account == nullptr) return false;
  if (assured(*account) > account->earned) {
    --account->granted;
  } else if (account->earned > 0) {
    --account->earned;
  } else if (due(*account) > 0 && admits(age)) {
    --account->credit;
  } else {
    return false;
  }
  if (age > 0) demand_.wanted(age);
  return true;
}

void Budget::heard(const Peer& lender, size_t room, size_t refused) {
  std::erase(silent_, lender);
  Account* account = find(lender);
  if (account == nullptr) account = open(lender, share_);
  if (account == nullptr) return;
  account->room = room;
  account->closed = room == 0;
  account->heard = room > 0;
  account->earned = refused > 0 ? 0 : std::min(account->earned, room);
  account->credit = account->share_of(real(room - std::min(room, slack_)));
  if (!contested_ && account->closed) contested_ = many_have_closed();
}

// All nodes' demand then falls on the rest, and each reply of theirs would renew its credit.
bool Budget::many_have_closed() const {
  size_t sampled = 0;
  size_t closed = 0;
  for (const Account& account : accounts_) {
    sampled += account.weight;
    if (account.closed) closed += account.weight;
  }
  return closed > sampled / 4;
}

// Another node's word does not show that the lender answers this one.
void Budget::offered(const Peer& lender, size_t room) {
  if (std::ranges::count(silent_, lender) == 0) heard(lender, room, 0);
}

void Budget::freed(const Peer& lender, size_t pages) {
  demand_.freed(pages);
  if (std::ranges::count(silent_, lender) > 0) return;
  Account* account = find(lender);
  if (account == nullptr) account = open(lender, share_);
  if (account != nullptr && !account->closed) account->earned += pages;
}

void Budget::silent(const Peer& lender) {
  std::erase_if(accounts_, [&](const Account& account) { return account.lender == lender; });
  if (silent_.size() == kMaxSilent) silent_.erase(silent_.begin());
  silent_.push_back(lender);
}

// Members come back before the first plan that has heard of them.
bool Budget::plans_for(const Peer& lender) const {
  return totals_.nodes > 1 && roster_.contains(lender);
}

bool Budget::scarce() const { return free_pages() < kScarce * real(totals_.pool); }

double Budget::free_part() const { return free_pages() / std::max(real(totals_.pool), 1.0); }

bool Budget::frees_duplicates() const {
  const double least = totals_.lenders >= kLendersForStripes ? kLeftForStripes : kScarce;
  // Unused pages are room only once a plan lets them give way.
  return free_pages() + real(totals_.stale > 0 ? totals_.unused : 0) < least * real(totals_.pool);
}

bool Budget::full() const {
  return free_pages() + real(totals_.stale) <= real(totals_.pool / kStillFree);
}

Budget::Account* Budget::find(const Peer& lender) {
  const auto found = std::ranges::find(accounts_, lender, &Account::lender);
  return found == accounts_.end() ? nullptr : &*found;
}

Budget::Account* Budget::open(const Peer& lender, double share) {
  if (!lend_ || lender.address == context_.self.address) return nullptr;
  Account* account = find(lender);
  if (account == nullptr) {
    if (accounts_.size() == kMaxAccounts) return nullptr;
    account = &accounts_.emplace_back(Account{.lender = lender});
    account->in_rack = rack_of(lender) == rack_of(context_.self);
    account->far = far_until_.contains(lender);
  }
  // A rack's nodes together count on half of the room in it.
  if (account->in_rack) {
    account->regular = true;
    share = std::max(share, share_ * totals_.nodes / real(2 * (own_rack_.size() + 1)));
  }
  account->share = std::min(share, kMaxShare);
  return account;
}

// While memory is free, even the oldest page is worth a place in it.
bool Budget::admits(Age age) const {
  return age < cutoff() || (context_.now() >= risen_ && !scarce());
}

// Shares of a room that all nodes are after are stale at once, and would all be spent at once.
size_t Budget::due(const Account& account) const { return contested_ ? 0 : account.credit; }

// Refills are in nobody's reported demand. When memory is scarce, every node has one waiting, and
// unpaced they would all start on the lender that a new plan brings.
double Budget::free_credit() const {
  const bool paced = contested_ || scarce();
  const double pace = kBurstPages + kPagesASecond * (context_.now() - adopted_) / 1s;
  size_t credit = 0;
  for (const Account& account : accounts_) {
    credit += paced ? std::min(account.credit, account.share_of(pace)) : account.credit;
  }
  const double free = free_pages();
  const double displaceable = real(totals_.weight - std::min(totals_.free, totals_.weight));
  return free > 0 ? real(credit) * free / (free + displaceable) : 0;
}

// The sampled lenders' replies show how much of the weight has been used since the plan was made.
double Budget::free_pages() const {
  size_t weight = 0;
  size_t room = 0;
  for (const Account& account : accounts_) {
    weight += account.weight;
    if (account.weight > 0) room += account.room;
  }
  const double used = weight == 0 ? 0 : 1 - std::min(real(room) / real(weight), 2.0);
  return real(totals_.free) - used * real(totals_.weight);
}

}  // namespace pagelend

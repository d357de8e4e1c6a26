#include "admin/accounts.h"

#include <algorithm>

namespace pagelend {
namespace {

constexpr size_t kMostKept = 256;
/// It outlasts the time between two scrapes.
constexpr Duration kKeptFor = 5min;

bool is_of(const Account& account, const JobFacts& job) {
  return account.uid == job.uid && account.slurm_id == job.slurm_job();
}

bool counts(const JobFacts& job) { return !job.slurm_id.empty() && job.has_overflowed; }

// The steps' joint peak does not outlast a daemon, as each one's own does. They need not have
// those at the same time, so the others count as they are now.
void add(Account& account, const JobFacts& job, std::span<const JobFacts> running) {
  uint64_t together = job.peak_bytes;
  for (const JobFacts& other : running) {
    if (&other != &job && is_of(account, other)) together += other.touched_bytes;
  }
  account.peak_bytes = std::max({account.peak_bytes, together, job.slurm_peak_bytes});
  account.borrowed_bytes = std::max(account.borrowed_bytes, job.slurm_borrowed_bytes);
  account.lost_us += job.lost_us;
}

}  // namespace

void Accounts::finished(const JobFacts& job, std::span<const JobFacts> others, Time now) {
  if (!counts(job)) return;
  Account account{job.uid, job.slurm_job()};
  const auto known = std::ranges::find_if(closed_, [&](auto& it) { return is_of(it.first, job); });
  if (known != closed_.end()) {
    account = known->first;
    closed_.erase(known);
  }
  add(account, job, others);
  closed_.emplace_front(account, now);
  closed_.resize(std::min(closed_.size(), kMostKept));
}

std::vector<Account> Accounts::with(std::span<const JobFacts> running, Time now) const {
  std::vector<Account> all;
  for (const auto& [account, when] : closed_) {
    if (now < when + kKeptFor || std::ranges::any_of(running, std::bind_front(is_of, account)))
      all.push_back(account);
  }
  for (const JobFacts& job : running) {
    if (!counts(job)) continue;
    auto known = std::ranges::find_if(all, [&](const Account& it) { return is_of(it, job); });
    if (known == all.end()) known = all.insert(all.begin(), {job.uid, job.slurm_job()});
    add(*known, job, running);
  }
  return all;
}

}  // namespace pagelend

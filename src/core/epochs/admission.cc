#include "core/epochs/admission.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pagelend {
namespace {

/// They take 400 bytes of a report, and only in a shortage.
constexpr size_t kMaxListed = 24;
/// With a fault this often, a thread spends a quarter of its time waiting for a hard disk.
constexpr Duration kStarvedBetweenFaults = 32ms;
/// A shorter time tells too little, so the last verdict stands.
constexpr Duration kShortestLook = 100ms;
/// The last free pages are too scattered to be refilled, so this part more is made free.
constexpr uint64_t kSparePart = 8;

uint32_t saturated(uint64_t pages) {
  return static_cast<uint32_t>(std::min<uint64_t>(pages, std::numeric_limits<uint32_t>::max()));
}

StarvedJobs joined(const StarvedJobs& older, const StarvedJobs& younger) {
  const double share = younger.evicted / (1.0 + older.evicted + younger.evicted);
  return {older.rank +
              static_cast<Rank>(std::round(share * static_cast<double>(younger.rank - older.rank))),
          saturated(uint64_t{older.evicted} + younger.evicted),
          saturated(uint64_t{older.lent} + younger.lent)};
}

}  // namespace

void merge(std::vector<StarvedJobs>& into, const std::vector<StarvedJobs>& others) {
  into.insert(into.end(), others.begin(), others.end());
  std::ranges::sort(into, {}, &StarvedJobs::rank);
  while (into.size() > kMaxListed) {
    auto smallest = into.begin();
    for (auto each = into.begin(); each + 1 != into.end(); ++each) {
      if (joined(each[0], each[1]).evicted < joined(smallest[0], smallest[1]).evicted)
        smallest = each;
    }
    *smallest = joined(smallest[0], smallest[1]);
    into.erase(smallest + 1);
  }
}

// The oldest job of all is admitted even if it does not fit, so that it has what there is. Any
// other would gain little from under half of its pages, and take the room that running jobs grow
// into.
Rank choose_admitted(const std::vector<StarvedJobs>& starved, uint64_t free_pages,
                     Rank oldest_running) {
  uint64_t room = free_pages;
  for (const StarvedJobs& jobs : starved) room += jobs.lent;
  Rank admitted = kLastRank;
  for (const StarvedJobs& jobs : starved) {
    if (jobs.evicted > room) {
      const bool gets_rest = jobs.rank <= oldest_running || room >= jobs.evicted / 2;
      return std::min(admitted, gets_rest ? jobs.rank : jobs.rank - 1);
    }
    room -= jobs.evicted;
    admitted = jobs.rank;
  }
  return kLastRank;
}

uint8_t choose_given_up(const std::vector<StarvedJobs>& starved, uint64_t free_pages,
                        Rank admitted) {
  uint64_t lacking = 0;
  uint64_t of_waiting = 0;
  for (const StarvedJobs& jobs : starved) {
    if (jobs.rank > admitted) of_waiting += jobs.lent;
    if (jobs.rank <= admitted) lacking += jobs.evicted - std::min(jobs.evicted, jobs.lent);
  }
  const uint64_t wanted = lacking + lacking / kSparePart;
  if (wanted <= free_pages) return 0;
  if (wanted - free_pages >= of_waiting) return kAllPages;
  return static_cast<uint8_t>((wanted - free_pages) * kAllPages / of_waiting + 1);
}

Rank Admission::join(Applicant& applicant, std::optional<Rank> earlier) {
  const Rank rank = earlier.value_or(std::max(epoch_ << 16U | tie_breaker_, last_given_ + 1));
  last_given_ = std::max(last_given_, rank);
  if (earlier) inherited_epoch_ = std::max(inherited_epoch_, rank >> 16U);
  entries_.push_back({&applicant, rank});
  return rank;
}

void Admission::leave(Applicant& applicant) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.applicant == &applicant; });
}

std::vector<StarvedJobs> Admission::report(Time now) {
  const Duration passed = now - reported_;
  if (passed >= kShortestLook) reported_ = now;
  std::vector<StarvedJobs> starved;
  for (auto& [applicant, rank, is_starved, over_share] : entries_) {
    if (passed >= kShortestLook) {
      is_starved = std::cmp_greater(applicant->take_disk_faults(), passed / kStarvedBetweenFaults);
    }
    if (!is_starved || over_share) continue;
    merge(starved,
          {{rank, saturated(applicant->evicted_pages()), saturated(applicant->lent_pages())}});
  }
  return starved;
}

Rank Admission::oldest_running() const {
  Rank oldest = kLastRank;
  for (const Entry& entry : entries_) {
    if (!entry.starved && entry.applicant->is_busy() && entry.applicant->lent_pages() > 0)
      oldest = std::min(oldest, entry.rank);
  }
  return oldest;
}

std::vector<UserJobs> Admission::users() const {
  std::vector<UserJobs> jobs;
  for (const Entry& entry : entries_) {
    const auto user = entry.applicant->user();
    const uint64_t lent = entry.applicant->lent_pages();
    if (user && entry.starved) {
      const uint64_t evicted = entry.applicant->evicted_pages();
      jobs.push_back(
          {.user = *user, .wanted = evicted, .unsettled = lent, .least_wanted = evicted});
    } else if (user && lent > 0) {
      jobs.push_back({.user = *user, .settled = lent, .youngest = entry.rank, .of_youngest = lent});
    }
  }
  std::vector<UserJobs> users;
  merge(users, jobs);
  return users;
}

void Admission::adopt(uint64_t epoch, Rank admitted, const std::vector<UserLimit>& limits,
                      uint8_t given_up) {
  epoch_ = epoch;
  for (Entry& entry : entries_) {
    entry.over_share = std::ranges::any_of(limits, [&](const UserLimit& limit) {
      return entry.applicant->user() == limit.user && entry.rank > limit.last;
    });
    const bool waits = entry.over_share || (entry.starved && entry.rank > admitted);
    entry.applicant->set_waiting(waits);
    const size_t lent = entry.applicant->lent_pages();
    if (waits) entry.applicant->give_up(entry.over_share ? lent : lent * given_up / kAllPages);
  }
}

}  // namespace pagelend

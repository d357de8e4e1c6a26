#pragma once

// A job that lacks a place for even one page in a hundred runs at the disk's speed. So a shortage
// is not shared equally: the oldest jobs get places for all their pages and finish, while the
// others give up what those lack and wait on the disk. Each becomes the oldest in time.

#include <optional>

#include "core/epochs/fair_shares.h"

namespace pagelend {

/// One or more jobs that the disk is holding back.
struct StarvedJobs {
  /// Their mean, by size.
  Rank rank = 0;
  /// Their evicted pages, and those of them that lenders have.
  uint32_t evicted = 0;
  uint32_t lent = 0;
  static auto fields(auto& self) { return std::tie(self.rank, self.evicted, self.lent); }
};

/// Keeps the list in order of rank, and short, by joining the smallest neighbours.
void merge(std::vector<StarvedJobs>& into, const std::vector<StarvedJobs>& others);

/// The last rank for which there is room, if starved jobs of a later one give theirs up.
/// `oldest_running` is the first rank among the jobs that are busy with lent pages, and are not
/// starved.
Rank choose_admitted(const std::vector<StarvedJobs>& starved, uint64_t free_pages,
                     Rank oldest_running = kLastRank);

/// What a job that waits gives up of its lent pages, in parts of this.
inline constexpr uint8_t kAllPages = UINT8_MAX;
/// As much as makes room for the admitted jobs.
uint8_t choose_given_up(const std::vector<StarvedJobs>& starved, uint64_t free_pages,
                        Rank admitted);

/// One node's part: it reports its starved jobs, and tells them whose turn it is.
class Admission {
 public:
  /// One set of a job's pages.
  class Applicant {
   public:
    virtual ~Applicant() = default;
    /// Its faults that have gone to a slow disk since the last call.
    virtual size_t take_disk_faults() = 0;
    /// Whether it has fetched or evicted more than a few pages lately.
    virtual bool is_busy() const = 0;
    virtual size_t evicted_pages() const = 0;
    virtual size_t lent_pages() const = 0;
    virtual std::optional<uint32_t> user() const { return std::nullopt; }
    /// While it waits, it lends nothing.
    virtual void set_waiting(bool waiting) = 0;
    /// Follows that, for one that waits. It may give up a little more.
    virtual void give_up(size_t lent_pages) = 0;
  };

  explicit Admission(const BootId& self) : tie_breaker_(static_cast<uint16_t>(self.low)) {}

  /// Returns its rank, which is `earlier` if an earlier daemon has given it that.
  Rank join(Applicant& applicant, std::optional<Rank> earlier = std::nullopt);
  void leave(Applicant& applicant);
  /// The last epoch in which an earlier daemon ranked one of them, or 0.
  uint64_t inherited_epoch() const { return inherited_epoch_; }

  std::vector<StarvedJobs> report(Time now);
  /// As of the last report.
  Rank oldest_running() const;
  std::vector<UserJobs> users() const;
  void adopt(uint64_t epoch, Rank admitted, const std::vector<UserLimit>& limits = {},
             uint8_t given_up = kAllPages);

 private:
  struct Entry {
    Applicant* applicant;
    Rank rank;
    bool starved = false;
    /// It waits for other users' jobs, whatever its rank.
    bool over_share = false;
  };

  uint16_t tie_breaker_;
  uint64_t epoch_ = 0;
  uint64_t inherited_epoch_ = 0;
  Rank last_given_ = 0;
  Time reported_{};
  std::vector<Entry> entries_;
};

}  // namespace pagelend

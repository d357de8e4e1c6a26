#pragma once

#include <map>
#include <memory>

#include "core/base/lifetime.h"
#include "core/memory/resident_set.h"
#include "core/owner/page_set.h"
#include "sim/cluster/node.h"
#include "sim/world/content.h"

namespace pagelend::sim {

struct RegionCounters {
  uint64_t local = 0;
  uint64_t remote = 0;
  uint64_t disk = 0;
  uint64_t evicted = 0;

  uint64_t misses() const { return local + remote + disk; }
};

/// Stands in for the pager: one mapping of a job, whose pages come and go through the node's
/// ResidentSet and a PageSet. It knows what every page should hold, and checks all that comes back.
class Region : private Residence {
 public:
  using Done = std::function<void()>;

  Region(const Region&) = delete;
  Region& operator=(const Region&) = delete;
  ~Region() override;

  PageIndex size() const { return static_cast<PageIndex>(pages_.size()); }
  bool resident(PageIndex index) const { return pages_[index].state == State::resident; }

  /// Makes the page resident and calls `done`, if there is one, perhaps before returning. A page
  /// that the disk has lost fails the region instead.
  void fault(PageIndex index, Done done);
  /// Fetches the page if it is away.
  void prefetch(PageIndex index, Urgency urgency);

  /// Gives the resident page a content that no page has had. A mapped file ignores it.
  virtual void write(PageIndex /*index*/) {}
  /// As munmap or MADV_DONTNEED. A mapped file ignores it.
  virtual void discard(PageIndex /*index*/) {}

  /// The job would have been ended with a message.
  bool failed() const { return failed_; }
  const RegionCounters& counters() const { return counters_; }

  /// The chance that a victim cannot be evicted, as when a write races its eviction.
  double keeps_victims = 0;
  /// The time that its threads have computed.
  Duration worked{};

 protected:
  enum class State : uint8_t { untouched, away, charging, fetching, resident };
  static constexpr PageIndex kNoSlot = ~PageIndex{0};
  struct Page {
    Content content = 0;
    /// Where the set has this content. None for a dirty page.
    PageIndex slot = kNoSlot;
    PageUse use;
    State state = State::untouched;
  };

  /// A job's region is a tenant of its own. Others are one with the node's volumes.
  Region(Node& node, PageIndex pages, bool is_jobs = false);

  virtual PageSet& set() = 0;
  /// Gives an untouched page its first content.
  virtual void create(PageIndex index, Page& page) = 0;
  /// Stores an evicted page that has no slot.
  virtual void write_back(Page& /*page*/, Frame&& /*frame*/, Age /*age*/) {}

  void drop(Page& page);
  void fail(std::string_view reason);

  Node& node_;
  std::vector<Page> pages_;

 private:
  PageUse* use_of(uint64_t key) override;
  void evict(std::span<const uint64_t> keys) override;
  void charge(PageIndex index, Urgency urgency);
  void load(PageIndex index, Urgency urgency);
  void fetched(PageIndex index, const Fetched& fetched, Urgency urgency);
  void install(PageIndex index, Urgency urgency);

  std::unique_ptr<Tenant> own_tenant_;
  Tenant& tenant_;
  ResidentSet::ResidenceId id_;
  std::multimap<PageIndex, Done> waiters_;
  RegionCounters counters_;
  bool failed_ = false;
  Lifetime lifetime_;
};

}  // namespace pagelend::sim

#include "sim/experiments/replacement.h"

#include <unordered_set>

#include "core/memory/resident_set.h"
#include "sim/experiments/lru_lists.h"
#include "sim/world/host.h"

namespace pagelend::sim {
namespace {

using Kind = PageTrace::Kind;

/// Follows a trace, and leaves the choice of victims to a subclass.
class Follower {
 public:
  explicit Follower(const PageTrace& trace, size_t most_copies = ~size_t{0})
      : trace_(trace), pages_(trace.pages), most_copies_(most_copies) {}
  virtual ~Follower() = default;

  Replacement run() {
    for (const auto [kind, index] : trace_.records) {
      Page& page = pages_[index];
      if (kind == Kind::free) {
        unmap(index, std::exchange(page, {}).resident);
      } else if (kind != Kind::tick) {
        page.dirty |= kind == Kind::write;
        if (!page.resident && page.exists) keep_copy(index);
        if (std::exchange(page.resident, true)) {
          hit(index);
        } else {
          result_.misses += std::exchange(page.exists, true) ? 1 : 0;
          add(index);
        }
      }
    }
    return result_;
  }

 protected:
  virtual void add(PageIndex index) = 0;
  virtual void hit(PageIndex index) = 0;
  virtual void unmap(PageIndex index, bool resident) = 0;

  void evicted(PageIndex index) {
    result_.dirty_evictions += pages_[index].dirty ? 1 : 0;
    result_.pushes_again += cost_of_page(index) == Residence::Cost::push ? 1 : 0;
    pages_[index] = {.exists = true};
    copies_.erase(index);
  }

  Residence::Cost cost_of_page(PageIndex index) const {
    if (pages_[index].dirty) return Residence::Cost::write;
    return pages_[index].lost_copy ? Residence::Cost::push : Residence::Cost::nothing;
  }

 private:
  struct Page {
    bool exists = false;
    bool resident = false;
    bool dirty = false;
    bool lost_copy = false;
  };

  void keep_copy(PageIndex index) {
    copies_.insert(index);
    if (copies_.size() < most_copies_) return;
    for (const PageIndex each : std::exchange(copies_, {})) pages_[each].lost_copy = true;
  }

  const PageTrace& trace_;
  std::vector<Page> pages_;
  /// Resident pages that a lender has too.
  std::unordered_set<PageIndex> copies_;
  size_t most_copies_;
  Replacement result_;
};

class Pagelend final : public Follower, private Residence {
 public:
  Pagelend(const PageTrace& trace, size_t memory_pages, bool sees_hits, size_t most_copies)
      : Follower(trace, most_copies),
        memory_(host_.context().timers, memory_pages, kPageBytes),
        uses_(trace.pages),
        sees_hits_(sees_hits) {}

 private:
  void add(PageIndex index) override {
    memory_.force_charge(1);
    resident_.add(id_, index, uses_[index], ResidentSet::Arrival::demanded);
    world_.run_for(150us);
  }
  void hit(PageIndex index) override {
    if (sees_hits_) resident_.touch(uses_[index]);
  }
  void unmap(PageIndex index, bool resident) override {
    if (resident) remove(index);
    uses_[index] = {};
  }
  PageUse* use_of(uint64_t key) override { return key < uses_.size() ? &uses_[key] : nullptr; }
  Runs runs_at(uint64_t /*key*/) override { return sees_hits_ ? Runs::none : Runs::of_neighbours; }
  Cost cost_of(uint64_t key) override { return cost_of_page(static_cast<PageIndex>(key)); }
  void evict(std::span<const uint64_t> keys) override {
    for (const uint64_t key : keys) {
      remove(key);
      evicted(static_cast<PageIndex>(key));
    }
  }
  void remove(uint64_t key) {
    resident_.remove(id_, key, uses_[key]);
    memory_.release(1);
  }

  World world_{1};
  Host host_{world_, 0};
  Memory memory_;
  ResidentSet resident_{host_.context(), memory_};
  ResidentSet::ResidenceId id_ = resident_.attach(*this);
  std::vector<PageUse> uses_;
  bool sees_hits_;
};

/// FIFO, or LRU if it sees hits.
class Queue final : public Follower {
 public:
  Queue(const PageTrace& trace, size_t memory_pages, bool sees_hits)
      : Follower(trace), order_(trace.pages, 1), free_(memory_pages), sees_hits_(sees_hits) {}

 private:
  void add(PageIndex index) override {
    if (free_ == 0) {
      evicted(order_.oldest(0));
      unmap(order_.oldest(0), true);
    }
    --free_;
    order_.append(0, index);
  }
  void hit(PageIndex index) override {
    if (!sees_hits_) return;
    order_.remove(index);
    order_.append(0, index);
  }
  void unmap(PageIndex index, bool resident) override {
    if (!resident) return;
    order_.remove(index);
    ++free_;
  }

  LruLists order_;
  size_t free_;
  bool sees_hits_;
};

}  // namespace

const std::vector<std::string>& replacement_policies() {
  static const std::vector<std::string> all{"fifo", "lru", "pagelend", "with-hits", "few-copies"};
  return all;
}

Replacement replace(const std::string& policy, const PageTrace& trace, size_t memory_pages) {
  if (policy == "fifo" || policy == "lru") return Queue(trace, memory_pages, policy == "lru").run();
  const size_t most_copies = policy == "few-copies" ? memory_pages / 4 : ~size_t{0};
  return Pagelend(trace, memory_pages, policy == "with-hits", most_copies).run();
}

}  // namespace pagelend::sim

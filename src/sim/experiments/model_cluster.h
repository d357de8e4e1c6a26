#pragma once

#include <optional>

#include "sim/experiments/lru_lists.h"
#include "sim/experiments/traffic.h"

namespace pagelend::sim {

/// Numbers all jobs' pages in a row. Gives the number of each job's first, and then their count.
std::vector<LruLists::Page> number_pages(const Traffic& traffic);

/// Nodes whose frames hold their own pages and guests, each page in at most one place. A full node
/// gives up its oldest page, guests being made to look older. By itself it forwards nothing.
class ModelCluster : public Policy {
 public:
  /// With fewer nodes than the traffic has, several of those share one.
  ModelCluster(const Traffic& traffic, const Scheduler& clock, size_t nodes, size_t node_pages);
  ModelCluster(const Traffic& traffic, const Scheduler& clock)
      : ModelCluster(traffic, clock, traffic.nodes, traffic.node_pages) {}

  void start(size_t /*job*/) override {}
  void use(size_t job, std::span<const PageIndex> pages) override;
  void end(size_t job) override;
  Misses misses() const override { return misses_; }

 protected:
  enum class Place : uint8_t { untouched, disk, own, guest };
  struct Page {
    /// In microseconds.
    uint32_t used = 0;
    NodeIndex node : 24 = 0;
    Place place : 8 = Place::untouched;
  };

  /// Where a page that `from` gives up for its own demand should go.
  virtual std::optional<NodeIndex> forward(NodeIndex /*from*/, const Page& /*victim*/) {
    return std::nullopt;
  }

  /// In microseconds, as the policy sees it.
  uint64_t age(const Page& page) const;
  const std::vector<Page>& pages() const { return pages_; }
  size_t nodes() const { return frames_.size(); }
  size_t free_frames(NodeIndex node) const { return frames_[node].free; }

 private:
  using Id = LruLists::Page;
  struct Frames {
    size_t free = 0;
    /// A heap of guests' last uses and ids, with stale entries.
    std::vector<std::pair<uint32_t, Id>> guests;
  };

  void make_room(NodeIndex node);
  Id oldest_of(NodeIndex node);
  void add_guest(NodeIndex node, Id id);
  bool is_guest(NodeIndex node, std::pair<uint32_t, Id> entry) const;
  void vacate(Id id);

  const Traffic& traffic_;
  const Scheduler& clock_;
  std::vector<Id> first_page_;
  std::vector<Page> pages_;
  LruLists own_;
  std::vector<Frames> frames_;
  Misses misses_;
};

}  // namespace pagelend::sim

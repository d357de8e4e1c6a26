#include "sim/experiments/live_cluster.h"

#include "core/lender/messages.h"
#include "sim/cluster/mapped_file.h"

namespace pagelend::sim {

LiveCluster::LiveCluster(World& world, const Traffic& traffic, Duration epoch)
    : world_(world),
      traffic_(traffic),
      epoch_(epoch),
      verdict_(world),
      regions_(traffic.jobs.size()),
      job_on_node_(traffic.nodes) {
  const NodeOptions options{.pages = traffic.node_pages,
                            .epochs = {.seeds = seeds_for(traffic.nodes), .epoch = epoch},
                            .disk = {.simulated = true, .latency = 8ms, .at_once = 1U << 16U},
                            .audit = CheapCipher::Audit::none};
  for (NodeIndex node = 0; node < traffic.nodes; ++node) {
    nodes_.emplace_back(world, verdict_, node, options);
  }
  world.network.filter = [this](const Packet& packet) {
    watch(packet);
    return true;
  };
}

void LiveCluster::start(size_t job) {
  const PlannedJob& plan = traffic_.jobs[job];
  Node& node = nodes_[plan.node];
  job_on_node_[plan.node] = job;
  node.host.turn([&] {
    regions_[job] = std::make_unique<MappedFile>(node, job, plan.pattern.pages,
                                                 MappedFile::Start::free, node.cache.owner);
  });
}

void LiveCluster::use(size_t job, std::span<const PageIndex> pages) {
  nodes_[traffic_.jobs[job].node].host.turn([&] {
    for (const PageIndex page : pages) regions_[job]->fault(page, nullptr);
  });
}

void LiveCluster::end(size_t job) {
  count(job, of_ended_jobs_);
  nodes_[traffic_.jobs[job].node].host.turn([&] { regions_[job].reset(); });
}

Misses LiveCluster::misses() const {
  Misses misses = of_ended_jobs_;
  for (size_t job = 0; job < regions_.size(); ++job) count(job, misses);
  for (const Node& node : nodes_) {
    misses.disk += node.disk.counters().reads - node.disk.counters().urgent_reads;
  }
  return misses;
}

void LiveCluster::count(size_t job, Misses& misses) const {
  if (!regions_[job]) return;
  const RegionCounters& counters = regions_[job]->counters();
  misses.remote += counters.remote;
  misses.disk += counters.disk;
  if (traffic_.fits(job)) misses.of_lenders += counters.misses();
}

void LiveCluster::watch(const Packet& packet) {
  const auto now = static_cast<uint32_t>(world_.now() / 1ms);
  const auto is_recent = [&](const LentSet& set, PageIndex page) {
    return (now - set.pushed_ms.at(page)) * 1ms < epoch_;
  };
  if (const auto push = packet.as<PushPages>(); push && push->owner.empty()) {
    LentSet& set = sets_[push->set];
    set.job = job_on_node_[node_of(packet.from.address)];
    set.pushed_ms.resize(traffic_.jobs[set.job].pattern.pages);
    for (const auto& page : push->pages) set.pushed_ms[page.index] = now;
  } else if (const auto moved = packet.as<MovedPages>()) {
    for (const PageIndex page : moved->pages)
      returned_within_epoch_ += is_recent(sets_.at(moved->set), page) ? 1 : 0;
  } else if (const auto dropped = packet.as<DroppedPages>()) {
    for (const PageIndex page : dropped->pages)
      dropped_within_epoch_ += is_recent(sets_.at(dropped->set), page) ? 1 : 0;
  }
}

// Hosted pages that would save a disk read: not a second copy, and not of a job that has ended.
size_t LiveCluster::live_pages() {
  size_t live = 0;
  for (const auto& [id, set] : sets_) {
    const Region* region = regions_[set.job].get();
    if (region == nullptr) continue;
    std::vector<uint32_t> hosted(region->size() / kRunPages + 1);
    for (Node& node : nodes_) {
      for (const RunMask run : node.cache.lender.pages().runs(id, hosted.size())) {
        hosted[run.run] |= run.pages;
      }
    }
    for (PageIndex page = 0; page < region->size(); ++page) {
      live += region->resident(page) ? 0 : (hosted[page / kRunPages] >> page % kRunPages) & 1U;
    }
  }
  return live;
}

nlohmann::json LiveCluster::details() {
  std::map<std::string, uint64_t> totals{
      {"dropped_within_epoch", dropped_within_epoch_ + returned_within_epoch_},
      {"returned_within_epoch", returned_within_epoch_}};
  std::map<std::string, uint64_t> levels;
  for (Node& node : nodes_) {
    const OwnerCounters& owner = node.cache.owner.counters();
    const LenderCounters lender = node.cache.lender.counters();
    totals["accepted"] += lender.accepted;
    totals["refused"] += owner.refused;
    totals["displaced"] += lender.displaced;
    totals["reclaimed"] += lender.reclaimed;
    totals["not_placed"] += owner.not_placed;
    totals["wasted_fetches"] += owner.wasted_fetches;
    totals["hedged"] += owner.hedged;
    totals["refilled"] += owner.refilled;
    levels["hosted"] += node.cache.memory.hosted();
    const Memory& memory = node.cache.memory;
    const Region* region = regions_[job_on_node_[node.host.node()]].get();
    const bool has_job = traffic_.jobs[job_on_node_[node.host.node()]].node == node.host.node();
    const size_t needed = has_job && region != nullptr ? region->size() : 0;
    if (needed < memory.limit()) {
      levels["idle"] += memory.limit() - needed;
    } else {
      levels["unused_on_full_nodes"] += memory.limit() - node.cache.resident.size();
    }
    for (const auto* link :
         {&world_.network.sent(node.host.node()), &world_.network.received(node.host.node())}) {
      totals["overruns"] += link->overruns;
      levels["longest_link_wait_us"] =
          std::max<uint64_t>(levels["longest_link_wait_us"], link->longest_wait / 1us);
    }
  }
  levels["live"] = live_pages();
  return {{"totals", totals}, {"levels", levels}};
}

}  // namespace pagelend::sim

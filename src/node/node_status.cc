#include "node/node_status.h"

#include "config/resolve.h"
#include "node/sharing_status.h"
#include "status/waits.h"

namespace pagelend {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OwnerCounters, fetched_local, fetched_remote, fetched_disk,
                                   fetched_at_cap, wasted_fetches, rejected, asked_again, hedged,
                                   pushed, refused, not_placed, dropped, moved, refilled,
                                   fetched_lines, lenders_lost)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LenderCounters, accepted, refused, served, line_requests, missed,
                                   released, displaced, reclaimed, returned, abandoned, inherited)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EpochCounters, plans, coordinated, takeovers, renewals, messages)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WireCounters, sent, sent_bytes, received, received_bytes, unsent,
                                   incomplete, other_version, bad_key, damaged, replays, other_boot,
                                   malformed)

namespace {

Json disk_status(const FileDisk& disk) {
  const DiskCounters& counters = disk.counters();
  return {{"reads", counters.reads},
          {"read_bytes", counters.read_bytes},
          {"writes", counters.writes},
          {"written_bytes", counters.written_bytes},
          {"syncs", counters.syncs},
          {"errors", counters.errors},
          {"free_bytes", disk.free_bytes()},
          {"heap_bytes", disk.temporary_bytes()},
          {"queued", disk.queued()},
          {"urgent_reads", counters.urgent_reads},
          {"urgent_queue_wait_s", counters.urgent_queue_wait / 1.0s},
          {"max_urgent_queue_wait_s", counters.max_urgent_queue_wait / 1.0s},
          {"background_queue_wait_s", counters.background_queue_wait / 1.0s}};
}

Json waits_status(const WaitHistogram& waits) {
  Json counts = Json::array();
  uint64_t counted = 0;
  for (const uint32_t bound : kWaitBoundsUs) {
    const uint64_t within = waits.count_within(bound * 1us);
    counts.push_back(within - std::exchange(counted, within));
  }
  counts.push_back(waits.count() - counted);
  return {{"counts", counts}, {"sum_s", waits.sum() / 1.0s}};
}

/// By name, because nodes' lists of hosts differ while a site adds one.
std::string name_of(const Node& node, Address address) {
  const auto number = node.config.number_of(address);
  return number ? node.config.hosts[*number].name : name_by_address(address);
}

/// A node may have hundreds of lenders, so it names only those that have most of its pages.
Json lending_status(const Node& node) {
  constexpr size_t kMostNamed = 8;
  std::map<Address, size_t> by_lender;
  const size_t pages = node.cache.owner.lent_pages(&by_lender);
  std::vector<std::pair<Address, size_t>> largest(std::min(by_lender.size(), kMostNamed));
  std::ranges::partial_sort_copy(by_lender, largest,
                                 [](auto& a, auto& b) { return a.second > b.second; });
  Json named = Json::array();
  for (const auto& [lender, held] : largest)
    named.push_back({{"name", name_of(node, lender)}, {"bytes", held * kPageBytes}});
  return {{"lent_bytes", pages * kPageBytes},
          {"lenders", by_lender.size()},
          {"largest_lenders", named}};
}

}  // namespace

Json node_status(const Node& node) {
  const std::optional<uint32_t> rack = node.config.hosts.at(node.config.self).rack;
  const Cache& cache = node.cache;
  const Memory& memory = cache.memory;
  const PagerCounters& jobs = node.pager.counters();
  const PagingCounters& paging = jobs.paging;
  const BootId boot = node.context.self.boot;
  Json status{
      {"pid", getpid()},
      {"boot", fmt::format("{:016x}{:016x}", boot.high, boot.low)},
      {"version", PAGELEND_VERSION},
      {"state", cache.epochs.draining() ? "draining" : "up"},
      {"rack", rack ? Json(*rack) : Json()},
      {"lend", node.config.lend},
      {"epoch", cache.epochs.number()},
      {"epoch_s", node.config.epoch / 1.0s},
      {"follows", cache.epochs.number() > 0
                      ? Json(name_of(node, cache.epochs.coordinator().address))
                      : Json()},
      {"members", cache.epochs.members().size()},
      {"memory_bytes", memory.limit() * kPageBytes},
      {"own_bytes", (memory.own() - memory.excess()) * kPageBytes},
      {"excess_bytes", (memory.excess() + memory.overlooked_excess()) * kPageBytes},
      {"hosted_bytes", memory.hosted() * kPageBytes},
      {"replica_bytes", memory.replicas() * kPageBytes},
      {"lapsed_bytes", cache.lender.lapsed() * kPageBytes},
      {"free_bytes", (memory.room_to_host() + cache.lender.lapsed()) * kPageBytes},
      {"borrowable_bytes", cache.epochs.borrowable() * kPageBytes},
      {"weight_bytes", cache.epochs.weight() * kPageBytes},
      {"jobs", jobs.jobs_running},
      {"jobs_started", jobs.jobs_started},
      {"jobs_failed", jobs.jobs_failed},
      {"faults", {{"local", paging.local}, {"remote", paging.remote}, {"disk", paging.disk}}},
      {"index_read_bytes", jobs.index_read_bytes},
      {"disk_faults_by_choice", paging.borrowable},
      {"waits", waits_status(paging.waits)},
      {"worker_tasks", node.serving.requests()},
      {"owner", cache.owner.counters()},
      {"lender", cache.lender.counters()},
      {"epochs", cache.epochs.counters()},
      {"directory", directory_status(cache.directory, cache.epochs)},
      {"wire", node.transport.counters()},
      {"disk", disk_status(node.disk)}};
  status.update(lending_status(node));
  status.update(shared_status(cache.directory));
  return status;
}

}  // namespace pagelend

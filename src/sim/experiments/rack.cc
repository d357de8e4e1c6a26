#include "sim/experiments/rack.h"

#include "sim/cluster/job.h"
#include "sim/cluster/mapped_file.h"
#include "sim/experiments/comparison.h"
#include "sim/world/lockstep.h"

namespace pagelend::sim {
namespace {

constexpr Duration kCompared = 2s;
constexpr double kOversubscribed = 5;

struct Member {
  Member(World& world, NodeIndex index, const NodeOptions& options)
      : verdict(world),
        node(world, verdict, index, options),
        time_for_page(Duration(2 * 8 * kPageBytes) / options.epochs.link_gbps) {}

  void fill(PageIndex pages, size_t threads) {
    job.emplace(
        node,
        std::make_unique<MappedFile>(node, 0, pages, MappedFile::Start::free, node.cache.owner),
        Behaviour{.pattern = {.pages = pages},
                  .threads = threads,
                  .think = 2 * time_for_page * threads,
                  .fills_first = true});
  }

  Verdict verdict;
  Node node;
  /// At half the link's speed.
  Duration time_for_page;
  std::optional<Job> job;
  Timer grow{node.cache.context.timers, [this] {
               if (node.cache.memory.try_charge(kRunPages))
                 grow.start_in(kRunPages * time_for_page);
             }};
};

std::map<std::string, uint64_t> count(const std::deque<Member>& members, size_t first) {
  std::map<std::string, uint64_t> totals;
  for (const Member& member : members) {
    if (!member.verdict.failure().empty()) throw std::runtime_error(member.verdict.failure());
    if (!member.job || member.node.host.node() < first) continue;
    totals["uses"] += member.job->uses();
    totals["remote"] += member.job->region().counters().remote;
    totals["disk_faults"] += member.job->region().counters().disk;
    totals["disk_requests"] += member.node.disk.counters().reads;
    totals["refilled"] += member.node.cache.owner.counters().refilled;
    totals["moved"] += member.node.cache.owner.counters().moved;
  }
  return totals;
}

void start_jobs(Lockstep& world, std::deque<Member>& members, const RackOptions& options) {
  const auto pages = static_cast<PageIndex>(options.node_pages * (options.fast ? 25 : 14) / 10);
  for (size_t node = 0; node < options.nodes; ++node) {
    if (options.fast ? node * 5 % 16 < 5 : node % 2 == 0)
      members[node].fill(pages, options.job_threads);
  }
  for (Member& member : members) {
    while (member.job && member.job->uses() < pages) world.run_for(options.epoch / 8);
  }
  // A thread then misses 2,000 times a second, or on a fast site 18,000 times.
  const Behaviour at_work{.pattern = {.pages = pages}, .think = options.fast ? 10us : 100us};
  for (Member& member : members) {
    if (member.job) member.job->change(at_work);
  }
}

}  // namespace

nlohmann::json lose_a_rack(const RackOptions& options) {
  if (options.rack + 4 > options.nodes || options.before < kCompared) {
    throw std::runtime_error("it takes four survivors, and two seconds before the loss");
  }
  const unsigned gbps = options.fast ? 100 : 10;
  const auto rack = static_cast<NodeIndex>(options.rack);
  Lockstep world(options.seed, kPageBytesInExperiment, options.threads,
                 {.one_way = options.fast ? 20us : 75us,
                  .bits_a_second = gbps * 1e9,
                  .rack_nodes = rack,
                  .uplink_bits_a_second = gbps * 1e9 * rack / kOversubscribed});
  const NodeOptions node_options{.pages = options.node_pages,
                                 .epochs = {.seeds = seeds_for(options.nodes),
                                            .epoch = options.epoch,
                                            .lend = options.lend,
                                            .link_gbps = gbps,
                                            .racks = racks_for(options.nodes, rack)},
                                 .disk = DiskModel::named(options.fast ? "nvme" : "hdd").value(),
                                 .always_borrow = false,
                                 .audit = CheapCipher::Audit::none};
  std::deque<Member> members;
  for (NodeIndex node = 0; node < options.nodes; ++node) {
    members.emplace_back(world.world_of(node), node, node_options);
  }
  world.run_for(2 * options.epoch);
  start_jobs(world, members, options);

  nlohmann::json result;
  const size_t first = options.reclaim ? 0 : rack;
  std::map<std::string, uint64_t> before = count(members, first);
  std::vector<uint64_t> uses_so_far{before["uses"]};
  for (Duration time{}; time < options.before + options.after; time += 1s) {
    for (; time == options.before && members.front().node.host.node() < first; members.pop_front())
      members.front().node.host.cut_off();
    for (size_t lenders = 0; Member & member : members) {
      if (time == options.before && options.reclaim && !member.job && ++lenders % 3 == 0)
        member.grow.soon();
    }
    world.run_for(1s);
    const std::map<std::string, uint64_t> now = count(members, first);
    nlohmann::json& second = result["seconds"].emplace_back();
    for (const auto& [name, total] : now) second[name] = total - before[name];
    uses_so_far.push_back(now.at("uses"));
    before = now;
  }

  const auto rate = [&](Duration from, Duration lasting) {
    return static_cast<double>(uses_so_far[(from + lasting) / 1s] - uses_so_far[from / 1s]) /
           static_cast<double>(lasting / 1s);
  };
  result["lost_at"] = options.before / 1s;
  result["kept"] =
      rate(options.before, options.after) / rate(options.before - kCompared, kCompared);
  return result;
}

}  // namespace pagelend::sim

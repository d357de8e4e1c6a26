#include "sim/experiments/rack.h"

#include "sim/cluster/job.h"
#include "sim/cluster/mapped_file.h"
#include "sim/experiments/comparison.h"
#include "sim/world/lockstep.h"

namespace pagelend::sim {
namespace {

constexpr Duration kCompared = 4s;
// With remote faults of 150 µs, a job then misses 2,000 times a second.
constexpr Duration kThink = 100us;

struct Member {
  Member(World& world, NodeIndex index, const NodeOptions& options)
      : verdict(world), node(world, verdict, index, options) {}

  void start_job() {
    const auto pages = static_cast<PageIndex>(node.cache.memory.limit() * 14 / 10);
    job.emplace(
        node,
        std::make_unique<MappedFile>(node, 0, pages, MappedFile::Start::cold, node.cache.owner),
        Behaviour{.pattern = {Pattern::Shape::uniform, pages}, .think = kThink});
  }

  Verdict verdict;
  Node node;
  std::optional<Job> job;
};

}  // namespace

nlohmann::json lose_a_rack(const RackOptions& options) {
  if (options.rack + 2 > options.nodes || options.before < kCompared) {
    throw std::runtime_error("it takes two survivors, and four seconds before the loss");
  }
  Lockstep world(options.seed, kPageBytesInExperiment, options.threads);
  const NodeOptions node_options{
      .pages = options.node_pages,
      .epochs = {.seeds = seeds_for(options.nodes), .epoch = options.epoch},
      .audit = CheapCipher::Audit::none};
  std::deque<Member> members;
  for (NodeIndex node = 0; node < options.nodes; ++node) {
    members.emplace_back(world.world_of(node), node, node_options);
  }
  world.run_for(2 * options.epoch);
  for (size_t node = 0; node < options.nodes; node += 2) members[node].start_job();

  nlohmann::json result;
  std::map<std::string, uint64_t> before;
  std::vector<uint64_t> uses_so_far{0};
  for (Duration time{}; time < options.before + options.after; time += 1s) {
    for (; time == options.before && members.size() + options.rack > options.nodes;
         members.pop_back()) {
      members.back().node.host.cut_off();
    }
    world.run_for(1s);
    for (const Member& member : members) {
      if (!member.verdict.failure().empty()) throw std::runtime_error(member.verdict.failure());
    }
    std::map<std::string, uint64_t> now;
    for (size_t node = 0; node + options.rack < options.nodes; node += 2) {
      const Member& member = members[node];
      now["uses"] += member.job->uses();
      now["remote"] += member.job->region().counters().remote;
      now["disk_faults"] += member.job->region().counters().disk;
      now["disk_requests"] += member.node.disk.counters().reads;
      now["refilled"] += member.node.cache.owner.counters().refilled;
    }
    nlohmann::json& second = result["seconds"].emplace_back();
    for (const auto& [name, total] : now) second[name] = total - before[name];
    uses_so_far.push_back(now["uses"]);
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

#include "sim/trials/trial.h"

#include <fmt/format.h>

#include "sim/cluster/mapped_file.h"
#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

/// Small pages are quick. Volumes need pages of full size, which every eighth seed has.
size_t page_bytes_for(uint64_t seed) { return seed % 8 == 0 ? kPageBytes : 32; }

constexpr int kEpochsOfFaults = 8;
/// What is promised: one coordinator, and no dead pages on lenders, within this many epochs.
constexpr int kEpochsToRecover = 3;
/// Far longer than any queue of a sound disk.
constexpr Duration kLongestWait = 5s;
constexpr size_t kMaxClients = 3;

class Trial {
 public:
  Trial(uint64_t seed, const Narrate& narrate)
      : world_(seed, page_bytes_for(seed)), narrate_([this, narrate](std::string_view line) {
          narrate(fmt::format("{:10.6f} {}", std::chrono::duration<double>(world_.now()).count(),
                              line));
        }) {}

  TrialResult run(const std::function<void(World&)>& prepare) {
    prepare(world_);
    build_cluster();
    Chaos chaos(world_, verdict_, machines_, epoch_, narrate_);
    work_for(kEpochsOfFaults * epoch_);
    narrate_("the faults end");
    chaos.end();
    // Late packets are still on their way for up to an epoch.
    work_for(epoch_);
    faults_ended_ = world_.now();
    for (const auto check : {&Trial::check_one_cluster, &Trial::check_directory_names_the_living,
                             &Trial::check_nobody_is_stalled, &Trial::check_nothing_is_left,
                             &Trial::check_lending_works}) {
      if (verdict_.failure().empty()) (this->*check)();
    }
    machines_.clear();
    return {verdict_.failure(), world_.network.digest(), verdict_.probes()};
  }

 private:
  void build_cluster() {
    Random& random = world_.random;
    const size_t nodes = chance(random, 0.03) ? between(random, 30, 80) : between(random, 2, 9);
    epoch_ = one_of<Duration>(random, {250ms, 250ms, 500ms, 2s});
    world_.network.conditions.one_way = one_of<Duration>(random, {75us, 75us, 750us});
    jobs_in_epoch_ = one_of(random, {0.7, 2.0, 5.0});
    sealed_share_ = one_of(random, {0.0, 0.3, 0.9});
    NodeOptions options{.pages = one_of<size_t>(random, {64, 128, 256, 512}),
                        .epochs = {.seeds = seeds_for(nodes), .epoch = epoch_},
                        .disk = *DiskModel::named(one_of(random, {"hdd", "hdd", "nvme"}))};
    for (NodeIndex node = 0; node < nodes; ++node) {
      options.always_borrow = node % 2 == 0;
      Machine& machine = machines_.emplace_back(world_, verdict_, node, options);
      if (world_.page_bytes() == kPageBytes && node < 2)
        machine.add_volume(static_cast<PageIndex>(options.pages * 3 / 2));
      machine.start();
    }
    narrate_(fmt::format("{} nodes of {} pages, epochs of {} ms, {} us one way, disks of {} us",
                         nodes, options.pages, epoch_ / 1ms,
                         world_.network.conditions.one_way / 1us, options.disk.latency / 1us));
  }

  void work_for(Duration duration) {
    constexpr int kStepsInEpoch = 10;
    const Duration end = world_.now() + duration;
    while (world_.now() < end && verdict_.failure().empty()) {
      if (chance(world_.random, jobs_in_epoch_ / kStepsInEpoch)) start_job();
      world_.run_for(epoch_ / kStepsInEpoch);
      for (Machine& machine : machines_) {
        if (machine.running()) machine.look_after();
      }
    }
  }

  void start_job() {
    const uint64_t node = below(world_.random, machines_.size());
    Machine& machine = machines_[node];
    if (!machine.running() || machine.clients() >= kMaxClients) return;
    const size_t limit = machine.node()->cache.memory.limit();
    const auto pages = static_cast<PageIndex>(between(world_.random, limit / 4, limit * 5 / 2));
    const bool sealed = chance(world_.random, sealed_share_);
    narrate_(fmt::format("node {} starts a job on {}", node,
                         sealed ? "a sealed file" : fmt::format("{} pages", pages)));
    machine.start_job(pages, sealed);
  }

  // Reports the first node of which `complaint` still has something to say after `limit`.
  void expect_within(Duration limit, Promise promise,
                     const std::function<std::string(Machine&)>& complaint) {
    const Duration end = world_.now() + limit;
    while (verdict_.failure().empty()) {
      const auto bad =
          std::ranges::find_if(machines_, [&](Machine& each) { return !complaint(each).empty(); });
      if (bad == machines_.end()) return;
      if (world_.now() >= end) bad->node()->broken(promise, complaint(*bad));
      world_.run_for(epoch_ / 20);
    }
  }

  void check_one_cluster() {
    expect_within(kEpochsToRecover * epoch_, Promise::recovers, [this](Machine& machine) {
      const Epochs& epochs = machine.node()->cache.epochs;
      const Epochs& first = machines_[0].node()->cache.epochs;
      const bool knows_all = epochs.members().size() == machines_.size() &&
                             std::ranges::all_of(machines_, [&](Machine& other) {
                               return epochs.is_member(other.node()->host.peer());
                             });
      if (knows_all && epochs.coordinator() == first.coordinator()) return std::string();
      return fmt::format(
          "it knows {} members and follows node {} in epoch {}; node 0 follows {} in {}",
          epochs.members().size(), node_of(epochs.coordinator().address), epochs.number(),
          node_of(first.coordinator().address), first.number());
    });
  }

  void check_directory_names_the_living() {
    expect_within(faults_ended_ + kEpochsToRecover * epoch_ - world_.now(), Promise::recovers,
                  [this](Machine& machine) {
                    for (const auto& [set, report] : machine.node()->cache.directory.report()) {
                      for (const Peer& provider : report.named) {
                        if (world_.host(node_of(provider.address))->peer() == provider) continue;
                        return fmt::format("an entry names a dead boot of node {}",
                                           node_of(provider.address));
                      }
                    }
                    return std::string();
                  });
  }

  void check_nobody_is_stalled() {
    const Duration began = world_.now();
    expect_within(kLongestWait, Promise::refusal_blocks_nothing, [&](Machine& machine) {
      const Cache& cache = machine.node()->cache;
      if (!machine.stalled_since(cache.context.now() - (world_.now() - began)))
        return std::string();
      return fmt::format("a client is stalled, with {} own pages, {} resident and {} awaited",
                         cache.memory.own(), cache.resident.size(), cache.memory.awaited());
    });
  }

  void check_nothing_is_left() {
    narrate_("all clients end");
    for (Machine& machine : machines_) machine.end_all_clients();
    expect_within(kEpochsToRecover * epoch_, Promise::leaves_nothing, [](Machine& machine) {
      const Cache& cache = machine.node()->cache;
      // Shared pages stay, for the next job.
      const size_t left = machine.private_pages_hosted();
      if (cache.memory.own() + left == 0) return std::string();
      return fmt::format("{} own and {} hosted pages are left", cache.memory.own(), left);
    });
  }

  // A job that overflows by a quarter, in a cluster that is otherwise empty.
  void check_lending_works() {
    for (Machine& machine : machines_) {
      Memory& memory = machine.node()->cache.memory;
      machine.node()->host.turn([&] {
        const size_t cap = memory.hosted_cap();
        memory.cap_hosted(0);
        memory.cap_hosted(cap);
      });
    }
    world_.run_for(kEpochsToRecover * epoch_);
    Machine& machine = machines_[below(world_.random, machines_.size())];
    Node& node = *machine.node();
    node.cache.owner.borrowing().always = true;  // Or a quick disk would rightly be preferred.
    const auto pages = static_cast<PageIndex>(node.cache.memory.limit() * 5 / 4);
    narrate_(fmt::format("the last job starts on node {}", node.host.node()));
    const Job& job = machine.start_job(
        std::make_unique<MappedFile>(node, 0, pages, MappedFile::Start::free, node.cache.owner),
        {.pattern = {Pattern::Shape::uniform, pages},
         .think = epoch_ / pages,
         .uses = 4 * uint64_t{pages}});
    world_.run_until([&] { return job.finished(); }, 1min);
    const RegionCounters& misses = job.region().counters();
    if (job.finished() && misses.disk <= misses.misses() / 10) return;
    node.broken(Promise::recovers, fmt::format("{} of {} misses went to disk in an idle cluster",
                                               misses.disk, misses.misses()));
  }

  World world_;
  Verdict verdict_{world_};
  Narrate narrate_;
  Machines machines_;
  Duration epoch_{};
  Duration faults_ended_{};
  double jobs_in_epoch_ = 0;
  double sealed_share_ = 0;
};

}  // namespace

TrialResult run_trial(uint64_t seed, const Narrate& narrate,
                      const std::function<void(World&)>& prepare) {
  return Trial(seed, narrate).run(prepare);
}

}  // namespace pagelend::sim

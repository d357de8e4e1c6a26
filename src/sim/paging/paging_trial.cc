#include "sim/paging/paging_trial.h"

#include <fmt/format.h>

#include "sim/paging/paged_job.h"
#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

constexpr Duration kEpoch = 100ms;
/// No step takes this long, besides the time for which processes were stopped.
constexpr Duration kLongestStep = 30s;
constexpr Duration kLongestStop = 1500ms;
/// A real node has a reserve for the pages that a change of the mappings cuts in two. The simulated
/// ones are too small to, so they may pass their limit by this many.
constexpr size_t kPagesOver = 4;
/// The pager counts pages of two OS pages.
constexpr size_t kOsPagesInPage = kPageBytes / kOsPageBytes;

class PagingTrial {
 public:
  PagingTrial(uint64_t seed, const Narrate& narrate)
      : world_(seed), narrate_([this, narrate](std::string_view line) {
          narrate(fmt::format("{:10.6f} {}", std::chrono::duration<double>(world_.now()).count(),
                              line));
        }) {}

  TrialResult run(const std::function<void(World&)>& prepare) {
    prepare(world_);
    build_cluster();
    world_.run_for(2 * kEpoch);
    Chaos chaos(world_, verdict_, lenders_, kEpoch, narrate_);
    start_jobs();
    while (verdict_.failure().empty() &&
           !std::ranges::all_of(jobs_, &PagedJob::is_over, &Running::job)) {
      const Duration time = between(world_.random, 0ns, 1ms);
      world_.run_until([this] { return !check_limits(); }, time);
      for (Running& each : jobs_) look_after(each, time);
    }
    chaos.end();
    check_nothing_is_left();
    count_probes();
    lenders_.clear();
    return {verdict_.failure(), mix(world_.network.digest() + world_.random()), verdict_.probes()};
  }

 private:
  struct Running {
    Running(PagingNode& node, const PagedJob::Options& options, Narrate narrate)
        : job(node, options, std::move(narrate)), makes_raw_calls(options.habits.raw_calls > 0) {}

    PagedJob job;
    bool makes_raw_calls;
  };

  void build_cluster() {
    Random& random = world_.random;
    const auto lenders = static_cast<NodeIndex>(between(random, 1, 3));
    const NodeOptions options{
        .pages = chance(random, 0.05) ? 2048 : one_of<size_t>(random, {256, 256, 512, 1024}),
        .epochs = {.seeds = seeds_for(lenders + 1), .epoch = kEpoch},
        .disk = *DiskModel::named(one_of(random, {"hdd", "nvme", "nvme"}))};
    for (NodeIndex index = 0; index < lenders; ++index) {
      lenders_.emplace_back(world_, verdict_, index, options).start();
    }
    node_.emplace(world_, verdict_, lenders, options);
    interrupts_ = one_of(random, {0.0, 0.0, 0.5});
    guesses_ = one_of(random, {0.0, 0.9});
    stops_left_ = one_of(random, {0, 0, 0, 2});
    narrate_(fmt::format("node {} has {} pages and a disk of {} us", lenders, options.pages,
                         options.disk.latency / 1us));
  }

  void start_jobs() {
    Random& random = world_.random;
    const size_t limit = node_->cache.memory.limit();
    const Pace pace{.preempted = one_of(random, {0.0, 0.02, 0.2}),
                    .late_events = one_of(random, {0.0, 0.1, 0.6}),
                    .overlaps = one_of(random, {0.0, 0.1, 0.7}),
                    .stalled_shards = one_of(random, {0.0, 0.0005, 0.003})};
    node_->shards.emplace(node_->host, pace);
    const auto lanes = one_of<uint8_t>(random, {0, 0, 1, 2, 2, 4, 4, 8});
    const job::Stripes stripes{lanes, one_of<uint8_t>(random, {14, 15, 16, 18})};
    narrate_(
        fmt::format("processes have {} lanes, in stripes of {} KB", lanes, stripes.bytes() >> 10U));
    const size_t jobs = one_of(random, {1, 1, 2});
    for (size_t number = 0; number < jobs; ++number) {
      const size_t cap = chance(random, 0.3) ? between(random, limit / 2, limit) : 0;
      const size_t fitting = (cap > 0 ? cap : limit) * kOsPagesInPage;
      const Habits habits{.heap_os_pages = between(random, fitting, 3 * fitting) / jobs,
                          .threads = one_of<size_t>(random, {1, 2, 4, 8, 16}),
                          .steps = limit * between(random, 2, 4) / jobs,
                          .think = one_of<Duration>(random, {10us, 200us, 2ms}),
                          .writes = one_of(random, {0.1, 0.5, 0.9}),
                          .changes = one_of(random, {0.01, 0.1, 0.3}),
                          .forks = one_of(random, {0.0, 0.003, 0.03}),
                          .pins = one_of(random, {0.0, 0.02}),
                          .meddling = one_of(random, {0.0, 0.3, 0.8}),
                          .raw_calls = one_of(random, {0.0, 0.0, 0.1, 0.7}),
                          .refuses_raw_growth = chance(random, 0.6),
                          .exits_abruptly = chance(random, 0.5)};
      narrate_(
          fmt::format("job {} has {} threads, {} OS pages, a cap of {} pages and {}% raw calls",
                      number, habits.threads, habits.heap_os_pages, cap, habits.raw_calls * 100));
      const PagedJob::Options options{habits, pace,    one_of(random, {0.0, 0.5, 1.0}),
                                      cap,    stripes, chance(random, 0.8)};
      node_->host.turn([&] {
        jobs_.emplace_back(*node_, options, [this, number](std::string_view line) {
          narrate_(fmt::format("job {}: {}", number, line));
        });
      });
    }
  }

  void look_after(Running& each, Duration passed) {
    Random& random = world_.random;
    if (chance(random, interrupts_)) each.job.interrupt();
    if (chance(random, guesses_)) node_->host.turn([&] { each.job.guess(); });
    if (stops_left_ > 0 && chance(random, 0.005)) {
      const Duration time = between(random, 0ns, one_of<Duration>(random, {100ms, kLongestStop}));
      --stops_left_;
      stopped_for_ += time;
      each.job.stop_for(time);
    }
    const std::string stalled = each.job.stalled_since(world_.now() - kLongestStep - stopped_for_);
    if (!stalled.empty()) node_->broken(Promise::refusal_blocks_nothing, stalled);
    if (each.job.has_forgotten_thread(node_->shards->has_paused() ? 0ns : passed))
      node_->broken(Promise::refusal_blocks_nothing,
                    "a thread's page has come, and nobody wakes it");
    const std::string half = each.job.failure().empty() ? each.job.find_unmarked_half() : "";
    if (!half.empty()) node_->broken(Promise::newest_version, half);
    // The manual lets the daemon end a job whose raw system calls it cannot follow.
    const std::string& failure = each.job.failure();
    if (!failure.empty() &&
        !(each.makes_raw_calls && failure.find("raw system call") != std::string::npos))
      node_->broken(Promise::job_runs, failure);
  }

  // The pages of a stopped process are not all counted, and are an excess when it continues, as the
  // manual says.
  bool check_limits() {
    const Memory& memory = node_->cache.memory;
    const bool may_have_excess = stopped_for_ > 0ns;
    if (memory.own() - (may_have_excess ? memory.excess() : 0) > memory.limit() + kPagesOver) {
      node_->broken(Promise::within_limit,
                    fmt::format("{} of {} pages are charged", memory.own(), memory.limit()));
    }
    for (Running& each : jobs_) {
      if (!each.job.failure().empty()) continue;
      pager::Quota& quota = each.job.quota();
      const size_t charged = quota.tenant().charged;
      const size_t most = charged * kOsPagesInPage;
      const size_t frames = each.job.has_uncounted_pages() ? 0 : each.job.count_frames_beyond(most);
      const size_t peak = quota.peak() + (may_have_excess ? 0 : quota.peak_excess());
      if (peak <= quota.limit() && frames <= most) continue;
      node_->broken(
          Promise::within_limit,
          fmt::format(
              "a job holds {} OS pages, is charged for {} pages, at most {}, and may have {}",
              frames, charged, peak, quota.limit()));
    }
    return verdict_.failure().empty();
  }

  void check_nothing_is_left() {
    for (const Running& each : jobs_) {
      verdict_.probe(each.job.failure().empty() ? "job finished" : "job ended for a raw call");
    }
    if (verdict_.failure().empty() &&
        !world_.run_until([this] { return node_->shards->empty(); }, 3 * kEpoch))
      node_->broken(Promise::leaves_nothing, "a shard is left");
    node_->host.turn([this] { jobs_.clear(); });
    const Memory& memory = node_->cache.memory;
    if (world_.run_until([&] { return memory.own() == 0; }, 3 * kEpoch) &&
        node_->parked_pages.total() + node_->fork_pages.total() == 0)
      return;
    node_->broken(Promise::leaves_nothing, fmt::format("{} own pages are left", memory.own()));
  }

  void count_probes() {
    const PagingCounters& counters = node_->counters;
    verdict_.probe("page fetched from a lender", counters.remote);
    verdict_.probe("page installed by a shard", counters.by_shards);
    verdict_.probe("seed with shards", counters.by_shards > 0 ? 1 : 0);
    verdict_.probe("page read from disk", counters.disk);
    verdict_.probe("page fetched ahead", counters.prefetched);
    verdict_.probe("clean page evicted", counters.evicted_clean);
    verdict_.probe("dirty page evicted", counters.evicted_dirty);
    verdict_.probe("page of zeros evicted", counters.evicted_zero);
    verdict_.probe("first write to a clean page", counters.write_faults);
  }

  World world_;
  Verdict verdict_{world_};
  Narrate narrate_;
  Machines lenders_;
  std::optional<PagingNode> node_;
  std::list<Running> jobs_;
  double interrupts_ = 0;
  double guesses_ = 0;
  int stops_left_ = 0;
  Duration stopped_for_{};
};

}  // namespace

TrialResult run_paging_trial(uint64_t seed, const Narrate& narrate,
                             const std::function<void(World&)>& prepare) {
  return PagingTrial(seed, narrate).run(prepare);
}

}  // namespace pagelend::sim

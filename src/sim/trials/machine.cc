#include "sim/trials/machine.h"

#include <fmt/format.h>

#include "sim/cluster/heap.h"
#include "sim/cluster/mapped_file.h"
#include "sim/cluster/rewritten_file.h"
#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

constexpr uint64_t kFiles = 3;

class SealedFile final : public SharedContent {
 public:
  explicit SealedFile(Backing& file) : file_(file) {}

  bool vouched() const override { return true; }
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override {
    file_.read(std::move(pages), std::move(precedence), std::move(done));
  }

 private:
  Backing& file_;
};

SetId sealed_set(const Node& node, uint32_t id) {
  return Layout::id_of({id + 1, 0},
                       static_cast<PageIndex>(node.cache.memory.limit() * (id + 1) * 7 / 10));
}

std::unique_ptr<Region> map_sealed_file(Node& node, DeadlineChecker& checker, uint32_t id) {
  const SetId set = sealed_set(node, id);
  const PageIndex pages = Layout(set).pages();
  return std::make_unique<MappedFile>(node, id, pages, MappedFile::Start::cold, [&](Backing& file) {
    return checker.watch(file, [&](Backing& watched) {
      return node.cache.directory.open(set, std::make_unique<CheapCipher>(id),
                                       std::make_unique<SealedFile>(watched), {"index"});
    });
  });
}

Behaviour draw_behaviour(Random& random, PageIndex pages) {
  using Shape = Pattern::Shape;
  const size_t threads = one_of(random, {1, 1, 2, 8});
  return {
      .pattern = {one_of(random, {Shape::uniform, Shape::uneven, Shape::loop, Shape::scan}), pages},
      .threads = threads,
      .think = threads * one_of<Duration>(random, {200us, 1ms, 3ms}),
      .uses = pages * between(random, 2, 8),
      .writes = one_of(random, {0.0, 0.05, 0.5}),
      .discards = one_of(random, {0.0, 0.02}),
      .guesses = one_of(random, {0.0, 0.0, 0.5})};
}

}  // namespace

Machine::Machine(World& world, Verdict& verdict, NodeIndex index, NodeOptions options)
    : world_(world), verdict_(verdict), index_(index), options_(std::move(options)) {}

void Machine::start() {
  life_ = std::make_unique<Life>(world_, verdict_, index_, options_);
  life_->ledger_check.emplace(*this);
  if (!volume_) return;
  life_->clients.push_back(
      std::make_unique<VolumeClient>(life_->node, life_->opener, options_.epochs, *volume_));
}

// Nothing that the node's destructors say gets out.
void Machine::kill() {
  if (!life_) return;
  count_probes();
  life_->node.host.cut_off();
  life_.reset();
  if (volume_) volume_->record.crashed();
}

void Machine::lose_power() {
  if (volume_ && volume_->file) volume_->file = volume_->file->after_power_loss(world_.random);
}

void Machine::wipe() {
  if (volume_) add_volume(volume_->record.size());
}

void Machine::start_job(PageIndex pages, bool sealed) {
  Node& node = life_->node;
  Random& random = world_.random;
  node.host.turn([&] {
    std::unique_ptr<Region> region;
    if (sealed) {
      region = map_sealed_file(node, life_->opener, below(random, kFiles));
    } else if (chance(random, 0.33)) {
      region = std::make_unique<RewrittenFile>(node, pages, life_->opener);
    } else if (chance(random, 0.5)) {
      region = std::make_unique<Heap>(node, pages, life_->opener);
    } else {
      region = std::make_unique<MappedFile>(node, below(random, kFiles), pages,
                                            MappedFile::Start::cold, life_->opener);
    }
    region->keeps_victims = one_of(random, {0.0, 0.0, 0.1});
    const Behaviour behaviour = draw_behaviour(random, region->size());
    start_job(std::move(region), behaviour);
  });
}

Job& Machine::start_job(std::unique_ptr<Region> region, const Behaviour& behaviour) {
  auto job = std::make_unique<Job>(life_->node, std::move(region), behaviour);
  Job& started = *job;
  life_->clients.push_back(std::move(job));
  return started;
}

void Machine::end_a_client() {
  if (clients() > 0) life_->node.host.turn([this] { life_->clients.pop_front(); });
}

void Machine::end_all_clients() {
  life_->node.host.turn([this] { life_->clients.clear(); });
}

void Machine::look_after() {
  life_->node.host.turn([this] {
    std::erase_if(life_->clients, [](const auto& client) { return client->finished(); });
  });
  check_ledger();
}

bool Machine::stalled_since(Time time) const {
  return std::ranges::any_of(life_->clients, [time](const auto& client) {
    return !client->finished() && client->waiting_since() <= time;
  });
}

size_t Machine::private_pages_hosted() const {
  const HostedPages& hosted = life_->node.cache.lender.pages();
  size_t pages = hosted.size();
  for (uint32_t id = 0; id < kFiles; ++id) pages -= hosted.size(sealed_set(life_->node, id));
  return pages;
}

void Machine::check_ledger() {
  Cache& cache = life_->node.cache;
  const size_t hosted = cache.lender.pages().size();
  const size_t own = cache.memory.own();
  if (hosted > 0 && (own + hosted > cache.memory.limit() || hosted > cache.memory.hosted_cap())) {
    life_->node.broken(Promise::own_demand_wins,
                       fmt::format("{} own and {} hosted pages in {} frames, capped at {}", own,
                                   hosted, cache.memory.limit(), cache.memory.hosted_cap()));
  }
}

void Machine::count_probes() {
  const Cache& cache = life_->node.cache;
  const OwnerCounters& owner = cache.owner.counters();
  verdict_.probe("page fetched from own memory", owner.fetched_local);
  verdict_.probe("page fetched from a lender", owner.fetched_remote);
  verdict_.probe("page read from disk", owner.fetched_disk);
  verdict_.probe("lender lacked the page", owner.wasted_fetches);
  verdict_.probe("lender's copy rejected", owner.rejected);
  verdict_.probe("fetch asked again", owner.asked_again);
  verdict_.probe("fetch hedged", owner.hedged);
  verdict_.probe("eviction went to disk only", owner.not_placed);
  verdict_.probe("page refilled", owner.refilled);
  verdict_.probe("lender given up", owner.lenders_lost);
  const LenderCounters lender = cache.lender.counters();
  verdict_.probe("push refused", lender.refused);
  verdict_.probe("guest displaced", lender.displaced);
  verdict_.probe("guest dropped for own demand", lender.reclaimed);
  verdict_.probe("guest abandoned by its owner", lender.abandoned);
  const DirectoryCounters& directory = cache.directory.counters();
  verdict_.probe("shared page fetched", directory.arrived);
  verdict_.probe("shared page not at its provider", directory.wasted_fetches);
  verdict_.probe("shared page copied", directory.copied);
  verdict_.probe("surplus copy dropped", directory.surplus_dropped);
}

}  // namespace pagelend::sim

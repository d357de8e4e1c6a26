// Whole caches at work on a simulated network get distorted copies of each other's messages, just
// ahead of the true ones. Whatever a provider of the cluster key says, every fault ends in good
// time with the right bytes.
#include "core/directory/messages.h"

#include "core/cache.h"
#include "core/epochs/messages.h"
#include "core/lender/messages.h"
#include "fuzz/distort.h"
#include "sim/world/cheap_cipher.h"
#include "sim/world/fake_backing.h"
#include "sim/world/host.h"

namespace pagelend::fuzz {
namespace {

using AllMessages =
    std::tuple<FetchPages, FetchedPages, PushPages, PushedPages, ReleasePages, DroppedPages,
               RenewLease, LeaseRenewed, MovedPages, PassOn, Probe, Probed, AskRoom, RoomGranted,
               Poll, Working, Report, Plan, AskPlan, AskRoster, RosterPart, Hello, Join, Announce,
               AskProvider, LookUp, Entries, GiveUpRun, DropRun, RetireRun, StillLoading, Noted,
               PinnedSets, PinnedSetShrank, MakeWay, Vacancy, FetchLines, FetchedLines, Mirrors,
               MirrorState, EndMirror, LeaseLapsed, OrphanReplicas, ReplicaChanges, WithdrawnPages,
               WithdrawReplicas, LostReplicas, AdoptReplicas, AdoptedReplicas, ExpectedPages,
               LendersList, MirrorsList>;

constexpr size_t kBytes = 32;
constexpr size_t kNodes = 4;
constexpr size_t kReaders = 2;
constexpr PageIndex kSetPages = 300;
constexpr Duration kEpoch = 200ms;

class SharedFile final : public SharedContent {
 public:
  explicit SharedFile(sim::FakeDisk& disk) : file_(disk, 1) {}
  bool vouched() const override { return true; }
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override {
    file_.read(std::move(pages), std::move(precedence), std::move(done));
  }

 private:
  sim::FakeBacking file_;
};

struct Node {
  Node(sim::World& world, sim::NodeIndex node) : host(world, node) {
    own->on_disk(0, kSetPages);
    if (node < kReaders) next.soon();
  }

  /// Faults on a page of either set. A private one is then evicted, at times with new content.
  void fault() {
    Random& random = host.context().random;
    const auto index = static_cast<PageIndex>(random() % kSetPages);
    const bool is_own = random() % 2 == 0;
    PageSet& set = is_own ? *own : *shared;
    set.fetch(index, Urgency::fault, [=, this](const Fetched& page) {
      const sim::Content expected = is_own ? backing.file().at(index) : sim::FakeFile(1).at(index);
      PL_CHECK(!page.bytes.empty() && sim::content_of(page.bytes) == expected);
      PL_CHECK(page.before_disk <= 50ms);
      ++faults;
      if (is_own) to_evict = index;
      next.start_in(8ms);
    });
  }
  void evict(PageIndex index) {
    if (faults % 4 == 0) {
      own->forget(index);
      backing.file().set(index, host.context().random());
    }
    const auto page = sim::make_page(backing.file().at(index), kBytes);
    own->evicted(index, cache.memory.copy_to_frame(page), 0);
  }

  void demand(size_t pages) {
    cache.memory.release(std::exchange(demanded, pages));
    cache.memory.force_charge(pages);
  }

  sim::Host host;
  sim::CheapCipher cipher{host.peer().boot.low};
  Cache cache{host.context(),
              cipher,
              {.memory_pages = 1024,
               .page_bytes = kBytes,
               .epochs = {.seeds = {sim::address_of(0), sim::address_of(1)}, .epoch = kEpoch}}};
  sim::FakeDisk disk{host.context()};
  sim::FakeBacking backing{disk, 2};
  std::unique_ptr<PrivateSet> own = cache.owner.open(backing);
  std::unique_ptr<PageSet> shared =
      host.node() >= kReaders ? nullptr
                              : cache.directory.open(Layout::id_of({7, 7}, kSetPages),
                                                     std::make_unique<sim::CheapCipher>(9),
                                                     std::make_unique<SharedFile>(disk), {"index"});
  size_t faults = 0;
  size_t demanded = 0;
  std::optional<PageIndex> to_evict;
  Timer next{host.context().timers, [this] {
               if (const auto index = std::exchange(to_evict, {})) evict(*index);
               fault();
             }};
};

class Cluster {
 public:
  Cluster() {
    world_.network.filter = [this](const sim::Packet& packet) {
      if (sim::node_of(packet.to.address) >= kNodes) return false;
      latest_[packet.type()] = packet;
      last_type_ = packet.type();
      return true;
    };
    for (sim::NodeIndex node = 0; node < kNodes; ++node) restart(node);
    world_.run_for(3 * kEpoch);
    PL_CHECK(nodes_[0]->cache.owner.counters().pushed > 0 && latest_.contains(Announce::kType));
  }

  void step(Input& input) {
    if (input.one_in(32)) restart(input.below(kNodes));
    if (input.one_in(32)) nodes_[input.below(kNodes)]->cache.epochs.drain(input.one_in(2));
    if (input.one_in(16)) nodes_[input.below(kNodes)]->demand(input.one_of({0, 700, 850, 900}));
    if (input.one_in(4)) world_.run_for(static_cast<int>(input.below(256)) * 1ms);
    size_t which = input.below(std::tuple_size_v<AllMessages>);
    std::apply(
        [&](auto... message) { ((which-- == 0 ? forge(std::move(message), input) : void()), ...); },
        AllMessages());
  }

  void check_progress() {
    world_.run_for(2 * kEpoch);
    for (size_t node = 0; node < kReaders; ++node) {
      const size_t before = nodes_[node]->faults;
      PL_CHECK(world_.run_until([&] { return nodes_[node]->faults > before; }, 200ms));
    }
  }

 private:
  void restart(sim::NodeIndex node) {
    nodes_.at(node).reset();
    nodes_.at(node) = std::make_unique<Node>(world_, node);
    peers_.at(node) = nodes_.at(node)->host.peer();
  }

  template <class Message>
  void forge(Message message, Input& input) {
    last_type_ = 0;
    if (input.one_in(4)) world_.run_until([&] { return last_type_ == Message::kType; }, kEpoch);
    sim::Packet packet{.from = peers_[2], .to = peers_[0]};
    if (const auto seen = latest_.find(Message::kType); seen != latest_.end()) {
      packet = seen->second;
      message = packet.as<Message>().value();
    }
    if constexpr (requires { message.set; }) {
      if (!message.set || input.one_in(8)) message.set = a_set(input);
    }
    if constexpr (requires { message.section; }) {
      if (!message.section.set) message.section.set = a_set(input);
    }
    distort(message, input, peers_);
    confine(message);
    distort(packet.from, input, peers_);
    if (input.one_in(8)) packet.to = peers_.at(input.below(kNodes));
    if (input.one_in(8)) packet.payload.resize(input.below(8) * (kBytes + kTagBytes));
    if (input.one_in(8)) distort(packet.payload, input, peers_);
    packet.header.clear();
    encode(Message::kType, packet.header);
    encode(message, packet.header);
    if (input.one_in(32)) packet.header.resize(input.below(packet.header.size()));

    sim::Host& host = *world_.host(sim::node_of(packet.to.address));
    host.turn([&] { host.context().router.deliver(packet.from, packet.header, packet.payload); });
  }

  SetId a_set(Input& input) {
    const auto seen = latest_.find(PushPages::kType);
    if (seen == latest_.end() || input.one_in(2)) return Layout::id_of({7, 7}, kSetPages);
    return seen->second.as<PushPages>().value().set;
  }

  std::map<uint8_t, sim::Packet> latest_;
  uint8_t last_type_ = 0;
  sim::World world_{1, kBytes};
  std::array<std::unique_ptr<Node>, kNodes> nodes_;
  std::array<Peer, kNodes> peers_;
};

}  // namespace

void run(Input& input) {
  Cluster cluster;
  while (!input.empty()) cluster.step(input);
  cluster.check_progress();
}

}  // namespace pagelend::fuzz

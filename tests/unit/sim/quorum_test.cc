#include "volume/quorum.h"

#include <gmock/gmock.h>

#include "sim/world/dice.h"
#include "sim/world/host.h"

namespace pagelend::sim {
namespace {

using testing::StartsWith;
using volume::Pledge;
using volume::Quorum;
using volume::Strict;
using Pledges = std::map<uint64_t, Pledge>;

/// A witness whose disk takes time to sync, and loses the rest with its power.
struct WitnessLife {
  WitnessLife(World& world, NodeIndex node, Pledges& disk)
      : host(world, node),
        unsynced(disk),
        sync(host.context().timers,
             [this, &disk] {
               disk = syncing;
               std::exchange(synced, {})({});
             }),
        witness(host.context(), {[this](uint64_t volume, std::optional<Pledge> pledge) {
                                   pledge ? (void)(unsynced[volume] = *pledge)
                                          : (void)unsynced.erase(volume);
                                 },
                                 [this, &world](auto done) {
                                   syncing = unsynced;
                                   synced = std::move(done);
                                   sync.start_in(between(world.random, 0ms, 20ms));
                                 }}) {
    for (const auto& [volume, pledge] : disk) witness.remember(volume, pledge);
  }

  Host host;
  Pledges unsynced;
  Pledges syncing;
  std::function<void(std::error_code)> synced;
  Timer sync;
  volume::StrictWitness witness;
};

/// A volume's file. Its content stands for the marks of all the commits that led to it.
struct File {
  Strict root;
  std::vector<uint64_t> content;
};

struct OwnerLife {
  OwnerLife(World& world, NodeIndex node, File found) : host(world, node), file(std::move(found)) {
    host.turn([this] { quorum.emplace(host.context(), "v", file.root, [] {}); });
    host.context().router.on<volume::StrictAnswer>(
        [this](const Peer& from, const auto& answer, Bytes) { quorum->hear(from, answer); });
  }

  Host host;
  File file;
  std::optional<Quorum> quorum;
  bool serves = false;
  bool commits = false;
};

/// Node 0 owns the volume, and the next few are its witnesses.
class Cluster {
 public:
  static constexpr NodeIndex kLastNode = 7;

  Cluster(uint64_t seed, NodeIndex others) : world(seed, 32) {
    for (NodeIndex node = 1; node <= others; ++node) start(node);
    boot({.root = Quorum::blank(world.random)});
  }

  void start(NodeIndex node) {
    witnesses.erase(node);
    witnesses.try_emplace(node, world, node, disks[node]);
  }
  void start_on(NodeIndex node, const Pledges& disk) {
    disks[node] = disk;
    start(node);
  }
  void boot(File file) {
    owner.reset();
    owner = std::make_unique<OwnerLife>(world, 0, std::move(file));
  }

  std::string await(const std::function<void(Quorum&, const Quorum::Done&)>& call) {
    std::optional<std::string> result;
    owner->host.turn([&] { call(*owner->quorum, [&](const std::string& got) { result = got; }); });
    world.run_until([&] { return result.has_value(); }, 1min);
    return result.value();
  }
  std::string open() { return await(&Quorum::confirm); }
  static std::vector<Address> nodes() {
    std::vector<Address> all;
    for (NodeIndex node = 1; node <= kLastNode; ++node) all.push_back(address_of(node));
    return all;
  }
  std::string recruit(bool force = false) {
    return await([=](Quorum& quorum, const auto& done) { quorum.recruit(nodes(), force, done); });
  }
  void begin_commit(OwnerLife& life) {
    life.commits = true;
    life.host.turn([&] {
      life.quorum->stamp(life.file.root);
      life.file.content.push_back(life.file.root.mark);
      life.quorum->saved(life.file.root, [this, &life] {
        life.commits = false;
        EXPECT_TRUE(has_all_flushes(life.file)) << "a fork was flushed";
        flushed = life.file.root.mark;
      });
    });
  }
  bool flush() {
    begin_commit(*owner);
    return world.run_until([&] { return !owner->commits; }, 20s);
  }
  bool has_all_flushes(const File& file) const {
    return flushed == 0 || std::ranges::count(file.content, flushed) > 0;
  }
  File create() {
    EXPECT_EQ(recruit(), "");
    EXPECT_TRUE(flush());
    world.run_for(2s);
    return owner->file;
  }

  World world;
  std::map<NodeIndex, Pledges> disks;
  std::map<NodeIndex, WitnessLife> witnesses;
  std::unique_ptr<OwnerLife> owner;
  uint64_t flushed = 0;
};

TEST(Quorum, NeedsThreeOtherNodes) {
  EXPECT_EQ(Cluster(1, 2).recruit(),
            "short of witnesses: a strict volume needs 3 other nodes, and 2 answered");
  EXPECT_EQ(Cluster(1, 3).create().root.witnesses.size(), 3);
  EXPECT_EQ(Cluster(1, 7).create().root.witnesses.size(), 4);
}

TEST(Quorum, ConfirmsNoReadOnceAnotherCopyHasSavedAWrite) {
  Cluster cluster(1, 4);
  const File file = cluster.create();
  ASSERT_EQ(cluster.open(), "");
  bool is_confirmed = false;
  cluster.owner->host.turn(
      [&] { cluster.owner->quorum->await_round([&] { is_confirmed = true; }); });
  EXPECT_FALSE(is_confirmed) << "the round that has just ended began before the read";
  ASSERT_TRUE(cluster.world.run_until([&] { return is_confirmed; }, 1s));
  cluster.world.network.isolate(std::vector<NodeIndex>{0});
  const auto first = std::exchange(
      cluster.owner, std::make_unique<OwnerLife>(cluster.world, Cluster::kLastNode, file));
  ASSERT_EQ(cluster.open(), "");
  ASSERT_TRUE(cluster.flush());
  first->host.turn([&] { first->quorum->await_round([] { ADD_FAILURE(); }); });
  cluster.world.network.heal();
  cluster.world.run_for(2s);
  EXPECT_TRUE(first->quorum->is_outdated());
}

TEST(Quorum, RefusesASnapshotThoughAWitnessWasPutBackWithItAndAnotherMissedTheFlush) {
  for (const NodeIndex others : {3U, 4U}) {
    Cluster cluster(1, others);
    const File old = cluster.create();
    const Pledges old_pledges = cluster.disks[1];
    cluster.witnesses.erase(2);
    ASSERT_TRUE(cluster.flush());
    const File newest = cluster.owner->file;
    cluster.boot(old);
    cluster.start_on(1, old_pledges);
    cluster.start(2);
    cluster.world.network.isolate({0, 1, 2});
    EXPECT_THAT(cluster.open(), StartsWith("waiting"));
    cluster.world.network.heal();
    EXPECT_THAT(cluster.open(), StartsWith("outdated"));
    cluster.boot(newest);
    EXPECT_EQ(cluster.open(), "");
  }
}

TEST(Quorum, KeepsAFlushThroughAPowerCutOfAllWitnessesJustAfterIt) {
  Cluster cluster(1, 4);
  const File old = cluster.create();
  ASSERT_TRUE(cluster.flush());
  cluster.boot(old);
  for (NodeIndex node = 1; node <= 4; ++node) cluster.start(node);
  EXPECT_THAT(cluster.open(), StartsWith("outdated"));
}

TEST(Quorum, NeedsTheFormerWitnessesToNoteThatTheyAreReplaced) {
  Cluster cluster(1, 5);
  cluster.create();
  cluster.witnesses.erase(1);
  ASSERT_EQ(cluster.recruit(), "");
  cluster.witnesses.erase(2);
  EXPECT_FALSE(cluster.flush());
  cluster.start(2);
  ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.owner->commits; }, 1s));
  cluster.witnesses.erase(2);
  EXPECT_TRUE(cluster.flush());
}

TEST(Quorum, HoldsUpNoFlushForANodeThatIsChosenAndDoesNotEnrol) {
  Cluster cluster(1, 3);
  cluster.create();
  Host fourth(cluster.world, 4);
  Router& router = fourth.context().router;
  router.on<volume::StrictRequest>([&](const Peer& from, const auto& request, Bytes) {
    if (request.kind == volume::StrictRequest::Kind::ask)
      router.send(from, volume::StrictAnswer{request});
  });
  std::optional<std::string> trouble;
  cluster.owner->host.turn([&] {
    cluster.owner->quorum->recruit(Cluster::nodes(), false,
                                   [&](const auto& got) { trouble = got; });
  });
  cluster.world.run_for(1s);
  ASSERT_TRUE(cluster.flush());
  EXPECT_FALSE(trouble);
  cluster.world.run_for(Quorum::kPatience);
  EXPECT_THAT(trouble.value_or(""), StartsWith("waiting"));
}

TEST(Quorum, CountsAWipedWitnessOnlyOnceTheNewestCopyHasEnrolledIt) {
  Cluster cluster(1, 4);
  const File file = cluster.create();
  for (NodeIndex node = 1; node <= 4; ++node) cluster.start_on(node, {});
  cluster.world.run_for(3s);
  cluster.boot(file);
  EXPECT_EQ(cluster.open(), "");
  cluster.boot(file);
  for (NodeIndex node = 1; node <= 2; ++node) cluster.start_on(node, {});
  EXPECT_THAT(cluster.open(), StartsWith("waiting"));
  EXPECT_THAT(cluster.recruit(), StartsWith("waiting"));
  EXPECT_EQ(cluster.recruit(true), "");
}

TEST(Quorum, KeepsRefusingASnapshotFromBeforeAllWitnessesWereReplaced) {
  Cluster cluster(1, 7);
  const File old = cluster.create();
  for (NodeIndex node = 1; node <= 3; ++node) {
    cluster.witnesses.erase(node);
    ASSERT_EQ(cluster.recruit(), "");
    ASSERT_TRUE(cluster.flush() && cluster.flush());
  }
  EXPECT_THAT(cluster.owner->file.root.witnesses,
              testing::ElementsAre(address_of(4), address_of(5), address_of(6), address_of(7)));
  cluster.boot(old);
  for (NodeIndex node = 1; node <= 3; ++node) cluster.start(node);
  EXPECT_THAT(cluster.open(), StartsWith("outdated"));
  EXPECT_THAT(cluster.recruit(true), StartsWith("outdated"));
}

TEST(Quorum, OutdatesTheOtherCopyWhenALossIsAcceptedAndAllOnDeletion) {
  Cluster cluster(1, 4);
  const File old = cluster.create();
  ASSERT_TRUE(cluster.flush());
  const File newest = cluster.owner->file;
  cluster.boot(old);
  ASSERT_EQ(cluster.await(&Quorum::overrule), "");
  cluster.flushed = 0;
  ASSERT_TRUE(cluster.flush());
  const File accepted = cluster.owner->file;
  cluster.boot(newest);
  EXPECT_THAT(cluster.open(), StartsWith("outdated: it was changed"));
  ASSERT_EQ(cluster.await(&Quorum::end), "");
  cluster.boot(accepted);
  EXPECT_THAT(cluster.open(), StartsWith("outdated: it was deleted"));
}

TEST(Quorum, NeverMakesAnOldCopyTheNewestByADeletionThatIsCutShort) {
  std::set<std::string> states;
  for (Duration cut = 0ms; cut < 150ms; cut += 2ms) {
    for (const bool dies : {false, true}) {
      Cluster cluster(1, 4);
      const File old = cluster.create();
      ASSERT_TRUE(cluster.flush());
      cluster.boot(old);
      ASSERT_THAT(cluster.open(), StartsWith("outdated"));
      for (int attempt = 0; attempt < 2; ++attempt) {
        cluster.owner->host.turn([&] { cluster.owner->quorum->end([](auto&) {}); });
        cluster.world.run_for(cut);
        cluster.world.network.isolate({0});
        if (dies) cluster.boot(old);
        cluster.world.run_for(11s);
        cluster.world.network.heal();
        const std::string state = cluster.open();
        ASSERT_THAT(state, StartsWith("outdated")) << cut.count();
        states.insert(state.substr(0, state.find(" after")));
      }
    }
  }
  EXPECT_THAT(states, testing::ElementsAre("outdated: it was changed", "outdated: it was deleted"));
}

TEST(Quorum, LetsOnlyOneOfTwoRunningCopiesFlush) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Cluster cluster(seed, 4);
    cluster.world.network.conditions.jitter = 10ms;
    OwnerLife clone(cluster.world, Cluster::kLastNode + 1, cluster.create());
    clone.host.turn([&] { clone.quorum->confirm([&](auto&) { cluster.begin_commit(clone); }); });
    cluster.world.run_for(between(cluster.world.random, 0ms, 150ms));
    cluster.begin_commit(*cluster.owner);
    cluster.world.run_for(30s);
    EXPECT_NE(clone.quorum->is_outdated(), cluster.owner->quorum->is_outdated()) << seed;
  }
}

/// Faults at random moments. The owner boots from any state that its disk has had, and so does
/// witness 1. Any witness may be wiped.
class Storm : Cluster {
 public:
  Storm(uint64_t seed, std::map<std::string, size_t>& seen)
      : Cluster(seed, seed % 3 == 0 ? 3 : kLastNode),
        seen_(seen),
        files_{create()},
        served_(files_[0]) {
    world.network.conditions = {
        .jitter = 5ms, .loss = 0.05, .repeat = 0.05, .late = 0.05, .lateness = 3s};
  }

  void run() {
    for (int step = 0; step < 600; ++step) {
      chance(world.random, 0.6) ? use() : strike();
      world.run_for(between(world.random, 0ms, chance(world.random, 0.2) ? 2s : 40ms));
    }
  }

 private:
  template <class Item>
  const Item& recent(const std::vector<Item>& items) {
    const auto reach = one_of<size_t>(world.random, {2, 4, items.size()});
    return items[items.size() - 1 - below(world.random, std::min(reach, items.size()))];
  }

  void use() {
    OwnerLife& life = *owner;
    if (life.serves && !life.commits) {
      begin_commit(life);
      files_.push_back(served_ = life.file);
      const Strict& root = life.file.root;
      ++seen_[root.former.empty() || root.former == root.witnesses ? "commit" : "change"];
      return;
    }
    life.host.turn([&] {
      life.quorum->confirm([this, &life](const std::string& trouble) {
        ++seen_[trouble.substr(0, trouble.find(':'))];
        EXPECT_TRUE(!trouble.starts_with("outdated") || has_rival_) << "the newest was refused";
        if (!trouble.empty()) return;
        EXPECT_TRUE(has_all_flushes(life.file)) << "old data was served";
        life.serves = true;
        served_ = life.file;
        has_rival_ = false;
      });
    });
  }

  void strike() {
    const auto node = static_cast<NodeIndex>(between(world.random, 1, disks.size()));
    old_disks_.push_back(disks[1]);
    switch (below(world.random, 12)) {
      case 0:
        has_rival_ = true;
        return boot(recent(files_));
      case 1:
        return boot(served_);
      case 2:
        return (void)witnesses.erase(node);
      case 3:
        return chance(world.random, 0.2) ? start_on(node, {}) : start(node);
      case 4:
        return start_on(1, recent(old_disks_));
      case 5:
        return world.network.isolate({0, 1, node});
      case 6:
        return replace(node);
      default:
        for (const auto& [each, disk] : disks) {
          if (!witnesses.contains(each) && chance(world.random, 0.5)) start(each);
        }
        if (owner->quorum->is_outdated()) boot(served_);
        return world.network.heal();
    }
  }

  void replace(NodeIndex node) {
    if (owner->quorum->is_recruiting()) return;
    witnesses.erase(node);
    owner->host.turn([this] { owner->quorum->recruit(nodes(), false, [](auto&) {}); });
    world.run_for(5s);
  }

  std::map<std::string, size_t>& seen_;
  std::vector<File> files_;
  /// The file that was last served, and whether another has been booted since.
  File served_;
  bool has_rival_ = false;
  std::vector<Pledges> old_disks_;
};

TEST(Quorum, NeverServesOldDataInAStorm) {
  std::map<std::string, size_t> seen;
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Storm(seed, seen).run();
  }
  for (const char* outcome : {"", "waiting", "outdated", "commit", "change"})
    EXPECT_GT(seen[outcome], 100) << outcome;
}

}  // namespace
}  // namespace pagelend::sim

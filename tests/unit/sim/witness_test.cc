#include <gtest/gtest.h>

#include "sim/cluster/node.h"
#include "sim/world/dice.h"
#include "volume/witness_client.h"

namespace pagelend::sim {
namespace {

using volume::CommitId;
using volume::Standing;

constexpr Duration kEpoch = 500ms;

/// Node 0 owns the volume "v". It knows only node 1 from its configuration, so it must join to ask.
class Witnesses : public testing::Test {
 protected:
  struct Life {
    Life(World& world, Verdict& verdict, NodeIndex index, const EpochOptions& epochs)
        : node(world, verdict, index, {.pages = 64, .epochs = epochs}),
          client(node.cache.context, node.cache.epochs.members(), {epochs.seeds, epochs.epoch},
                 [](const std::string&) {}) {}

    Node node;
    volume::Witness witness{node.cache.context.router};
    volume::WitnessClient client;
  };

  void start(NodeIndex node) {
    lives_.erase(node);
    lives_.try_emplace(node, world_, verdict_, node, EpochOptions{seeds_for(configured_), kEpoch});
  }
  void start_all(NodeIndex nodes) {
    for (NodeIndex node = 0; node < nodes; ++node) start(node);
    world_.run_for(4 * kEpoch);
    as_owner([](auto& client) { client.began("v", {1, 0}); });
  }
  void as_owner(const std::function<void(volume::WitnessClient&)>& action) {
    lives_.at(0).node.host.turn([&] { action(lives_.at(0).client); });
  }
  void save(CommitId id) {
    as_owner([&](auto& client) { client.saved("v", id); });
    world_.run_for(1ms);
  }
  void commit(volume::Root& root) {
    as_owner([&](auto& client) { client.number_commit("v", root); });
    save(root.id);
  }
  Standing standing() { return lives_.at(0).client.standing("v"); }
  /// Restarts the owner on a disk with this commit, and gives the first verdict.
  Standing return_with(CommitId id, const volume::WitnessClient::Clues& clues = {}) {
    start(0);
    as_owner([&](auto& client) {
      client.found("v", id, clues);
      client.saved("v", id);
    });
    world_.run_until([&] { return standing() != Standing::asking; }, 10s);
    return standing();
  }
  void restart_the_others_in_turn() {
    for (NodeIndex node = 1; node < lives_.size(); ++node) {
      start(node);
      world_.run_for(kEpoch);
    }
  }

  NodeIndex configured_ = 2;
  World world_{1, 32};
  Verdict verdict_{world_};
  std::map<NodeIndex, Life> lives_;
};

TEST_F(Witnesses, RefuseAnOldDiskAndTakeTheNewestBack) {
  start_all(30);
  save({1, 1});
  save({1, 2});
  EXPECT_EQ(return_with({1, 1}), Standing::outdated);
  world_.run_for(4 * kEpoch);
  EXPECT_EQ(return_with({1, 1}), Standing::outdated);
  EXPECT_EQ(return_with({}), Standing::outdated);
  EXPECT_EQ(return_with({1, 2}), Standing::current);
  EXPECT_EQ(return_with({1, 3}), Standing::current) << "it died between a sync and its message";
}

TEST_F(Witnesses, KeepTheirKnowledgeThroughARollingRestart) {
  start_all(12);
  save({1, 2});
  restart_the_others_in_turn();
  EXPECT_EQ(return_with({1, 1}), Standing::outdated);
  restart_the_others_in_turn();
  EXPECT_EQ(return_with({1, 1}), Standing::outdated);
}

TEST_F(Witnesses, AreFoundAfterTheClusterHasDoubled) {
  start_all(20);
  save({1, 2});
  lives_.erase(0);
  for (NodeIndex node = 20; node < 40; ++node) start(node);
  world_.run_for(6 * kEpoch);
  EXPECT_EQ(return_with({1, 1}), Standing::outdated);
}

TEST_F(Witnesses, AreNotNeededToOpenAVolume) {
  start_all(4);
  save({1, 2});
  for (NodeIndex node = 1; node < 4; ++node) lives_.erase(node);
  EXPECT_EQ(return_with({1, 2}), Standing::unverified);
}

TEST_F(Witnesses, SpeakUpLateThoughTheOldDiskHasOvertakenThem) {
  start_all(4);
  save({1, 5});
  world_.network.isolate(std::vector<NodeIndex>{0});
  EXPECT_EQ(return_with({1, 1}), Standing::unverified);
  save({1, 9});
  world_.network.heal();
  world_.run_for(4 * kEpoch);
  EXPECT_EQ(standing(), Standing::outdated);
  EXPECT_EQ(return_with({1, 9}), Standing::outdated);
}

TEST_F(Witnesses, FindOutAnOldDiskThatHasCountedPastThemAndRestarted) {
  start_all(4);
  save({1, 5});
  world_.network.isolate(std::vector<NodeIndex>{0});
  volume::Root root{.id = {1, 1}};
  for (size_t run = 0; run < volume::Past::kMaxSkips + 2; ++run) {
    ASSERT_EQ(return_with(root.id, {.past = root.past}), Standing::unverified);
    commit(root);
  }
  world_.network.heal();
  EXPECT_EQ(return_with(root.id, {.past = root.past}), Standing::outdated);
}

TEST_F(Witnesses, RefuseADiskThatLacksTheWritesToASnapshotWhoseClockWasBehind) {
  start_all(4);
  save({1, 9001});
  const volume::Past newest{.skips = {{5, 9000}}};
  const volume::Past ancestor{.unverified = true, .unverified_after = 1};
  const volume::Past snapshot{.unverified = true, .unverified_after = 1, .skips = {{1, 100}}};
  ASSERT_EQ(return_with({1, 4}, {.past = ancestor}), Standing::outdated);
  world_.run_for(4 * kEpoch);
  EXPECT_EQ(return_with({1, 9001}, {.past = newest}), Standing::current);
  ASSERT_EQ(return_with({1, 101}, {.past = snapshot}), Standing::outdated);
  world_.run_for(4 * kEpoch);
  EXPECT_EQ(return_with({1, 9001}, {.past = newest}), Standing::outdated);
}

TEST_F(Witnesses, VouchLateForTheNewestDiskThoughItHasGoneOnAlone) {
  start_all(4);
  volume::Root root{.id = {1, 5}};
  save(root.id);
  world_.network.isolate(std::vector<NodeIndex>{0});
  ASSERT_EQ(return_with(root.id), Standing::unverified);
  commit(root);
  world_.network.heal();
  EXPECT_EQ(return_with(root.id, {.past = root.past}), Standing::current);
  commit(root);
  EXPECT_EQ(return_with(root.id, {.past = root.past}), Standing::current);
}

TEST_F(Witnesses, DoNotVouchForWhatAnUnverifiedRunHasToldThem) {
  for (NodeIndex node = 0; node < 4; ++node) start(node);
  volume::Root root{.id = {1, 5}};
  for (int run = 0; run < 4; ++run) {
    EXPECT_EQ(return_with(root.id, {.past = root.past}), Standing::unverified) << run;
    if (run == 1) commit(root);
    world_.run_for(2 * kEpoch);
  }
  EXPECT_EQ(return_with({1, 5}), Standing::outdated);
}

TEST_F(Witnesses, DoNotVouchAlone) {
  configured_ = 6;
  start_all(6);
  save({1, 1});
  world_.run_for(2 * kEpoch);
  world_.network.isolate(std::vector<NodeIndex>{1});
  save({1, 2});
  world_.network.heal();
  world_.network.isolate(std::vector<NodeIndex>{0, 1});
  EXPECT_EQ(return_with({1, 1}), Standing::unverified);
  EXPECT_EQ(return_with({1, 1}, {.is_copy = true}), Standing::unconfirmed);
}

TEST_F(Witnesses, AreStillWaitedForAfterASlowStart) {
  start_all(4);
  save({1, 2});
  start(0);
  world_.network.isolate(std::vector<NodeIndex>{0});
  as_owner([](auto& client) { client.found("v", {1, 1}, {}); });
  world_.run_for(1ms);
  lives_.at(0).node.host.pause();
  world_.run_for(20 * kEpoch);
  world_.network.heal();
  lives_.at(0).node.host.resume();
  world_.run_until([&] { return standing() != Standing::asking; }, 10s);
  EXPECT_EQ(standing(), Standing::outdated);
}

TEST_F(Witnesses, FollowTheCommitsAfterAnAcceptedLoss) {
  start_all(4);
  save({1, 50});
  EXPECT_EQ(return_with({1, 1}), Standing::outdated);
  as_owner([](auto& client) { client.began("v", {2, 1}); });
  save({2, 1});
  save({2, 2});
  EXPECT_EQ(return_with({1, 50}), Standing::outdated);
  EXPECT_EQ(return_with({2, 1}), Standing::outdated);
  EXPECT_EQ(return_with({2, 2}), Standing::current);
}

TEST_F(Witnesses, RememberADeletionAndAskForALaterGeneration) {
  start_all(4);
  save({1, 5});
  as_owner([](auto& client) { client.deleted("v"); });
  world_.run_for(1ms);
  EXPECT_EQ(return_with({1, 5}), Standing::outdated);
  as_owner([](auto& client) { client.began("v", {1, 0}); });
  save({1, 0});
  EXPECT_EQ(standing(), Standing::current);
  EXPECT_TRUE(lives_.at(0).client.needs_generation("v"));
}

TEST_F(Witnesses, ForgetDeletionsFirstWhenTheyAreFull) {
  start_all(2);
  save({1, 5});
  for (size_t number = 0; number < 2 * volume::Witness::kMaxRecords; ++number) {
    as_owner([name = std::to_string(number)](auto& client) {
      client.began(name, {1, 0});
      client.deleted(name);
    });
    world_.run_for(20ms);
  }
  EXPECT_EQ(lives_.at(1).witness.records(), volume::Witness::kMaxRecords);
  EXPECT_EQ(return_with({1, 4}), Standing::outdated);
}

TEST_F(Witnesses, JudgeEveryReturnRightlyUnderChurnAndLoss) {
  constexpr NodeIndex kNodes = 24;
  start_all(kNodes);
  world_.network.conditions.loss = 0.02;
  CommitId newest{1, 0};
  for (int round = 0; round < 200; ++round) {
    const CommitId old = newest;
    for (uint64_t left = between(world_.random, 1, 5); left > 0; --left) {
      save(newest = newest.next());
    }
    start(static_cast<NodeIndex>(between(world_.random, 2, kNodes - 1)));
    world_.run_for(between(world_.random, 0ms, 4 * kEpoch));
    if (chance(world_.random, 0.5)) {
      ASSERT_EQ(return_with(old), Standing::outdated) << round;
    }
    ASSERT_EQ(return_with(newest), Standing::current) << round;
    world_.run_for(3 * kEpoch);
  }
}

TEST(WitnessMessages, BeginWithAllThatTheLastReleaseSends) {
  const auto bytes_of = [](const auto&... parts) {
    std::vector<std::byte> bytes;
    (encode(parts, bytes), ...);
    return bytes;
  };
  const volume::CommitId found{1, 2};
  const volume::CommitId saved{3, 4};
  const volume::CommitId known{5, 6};
  const volume::VolumeNews news{"v", 7, found, true, saved, true};
  EXPECT_EQ(bytes_of(news),
            bytes_of(news.name, news.run, found, true, saved, true, news.move, news.stray));
  EXPECT_EQ(
      bytes_of(volume::VolumeTestimony{news, true, known}),
      bytes_of(news.name, news.run, found, true, saved, true, true, known, CommitId{}, CommitId{}));
}

}  // namespace
}  // namespace pagelend::sim

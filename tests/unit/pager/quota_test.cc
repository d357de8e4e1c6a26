// How jobs share a node's memory, their allocations and the daemon's tables.

#include "heap/limits/quota.h"

#include <gtest/gtest.h>

#include "heap/limits/allocations.h"
#include "heap/limits/table_budget.h"
#include "sim/world/host.h"
#include "unit/config/fake_machine.h"

namespace pagelend::pager {
namespace {

struct QuotaTest : testing::Test {
  static constexpr size_t kLimit = 1024;

  /// A job whose pages leave as soon as they are chosen.
  struct Job : Residence {
    explicit Job(QuotaTest& test, Quota::Caps caps = {})
        : test(test), quota(test.memory, test.resident, std::move(caps)) {}
    ~Job() override { quota.tenant().detach(id); }

    void use(uint64_t key) {
      if (uses[key].resident == 1) return;
      ++misses;
      quota.charge(1, [this, key](Charge charge) {
        charge.spend_one();
        quota.tenant().add(id, key, uses[key], Tenant::Arrival::demanded);
      });
      while (uses[key].resident == 0) test.world.run_for(100us);
      test.world.run_for(100us);
    }
    void use_first(size_t pages) {
      for (uint64_t key = 0; key < pages; ++key) use(key);
    }
    size_t size() { return quota.tenant().staying(); }

    PageUse* use_of(uint64_t key) override { return &uses[key]; }
    void evict(std::span<const uint64_t> keys) override {
      for (const uint64_t key : keys) quota.tenant().remove(id, key, uses[key]);
      quota.release(keys.size());
    }

    QuotaTest& test;
    Quota quota;
    ResidenceId id = quota.tenant().attach(*this);
    std::vector<PageUse> uses{4 * kLimit};
    size_t misses = 0;
  };

  std::shared_ptr<Allocation> allocation(size_t pages, bool entitles = false) {
    return std::make_shared<Allocation>(timers, pages, entitles);
  }

  sim::World world{1};
  sim::Host host{world, 0};
  Timers& timers = host.context().timers;
  Memory memory{timers, kLimit, kPageBytes};
  ResidentSet resident{host.context(), memory};
};

TEST_F(QuotaTest, TheFirstFaultToWaitForMemoryIsTheFirstToGetIt) {
  Quota quota(memory, resident, {});
  memory.force_charge(memory.room());
  std::vector<int> served;
  host.turn([&] {
    for (const int fault : {1, 2, 3})
      quota.charge(1, [&, fault](Charge /*charge*/) { served.push_back(fault); }, true);
  });
  ASSERT_EQ(memory.awaited(), 3);
  host.turn([&] { memory.release(1); });
  EXPECT_EQ(served, (std::vector{1, 2, 3}));
}

TEST_F(QuotaTest, UnbiddenPagesAreExcessOnlyUntilThereIsRoomAndHoldUpOthers) {
  Quota quota(memory, resident, {});
  quota.force_charge(1000);
  quota.charge_unbidden(100);
  EXPECT_EQ(memory.excess(), 1100 - memory.usable());
  EXPECT_EQ(quota.peak(), 1024);
  EXPECT_EQ(quota.peak_excess(), 76);
  EXPECT_EQ(quota.try_charge(1).pages(), 0);

  quota.release(100);
  EXPECT_EQ(quota.try_charge(1).pages(), 1);
  quota.force_charge(50);
  EXPECT_EQ(memory.excess(), 0);
  EXPECT_EQ(quota.peak(), 1050);
}

TEST_F(QuotaTest, WaitsAtItsCapAndGivesBackWhatOutlivesIt) {
  auto quota = std::make_unique<Quota>(memory, resident, Quota::Caps{allocation(256)});
  Charge all = quota->try_charge(256);
  EXPECT_EQ(quota->try_charge(1).pages(), 0);
  size_t granted = 0;
  quota->charge(8, [&](Charge charge) { granted = charge.pages(); });
  world.run_for(10ms);
  EXPECT_EQ(granted, 0);
  all = {};
  world.run_for(1us);
  EXPECT_EQ(granted, 8);

  memory.force_charge(1024);
  quota->charge(8, [](Charge /*charge*/) { FAIL(); });
  quota.reset();
  memory.release(1024);
  world.run_for(1us);
  EXPECT_EQ(memory.own(), 0);
}

TEST_F(QuotaTest, JobsInOneAllocationShareItsCapAndTheLargestGivesWay) {
  const auto shared = allocation(600);
  Job large(*this, {shared});
  Job small(*this, {shared});
  large.use_first(2000);
  small.use_first(200);
  large.use_first(2000);
  EXPECT_EQ(small.size(), 200);
  EXPECT_LE(small.size() + large.size(), 600);
  EXPECT_GE(large.size(), 300);
}

TEST_F(QuotaTest, UnpagedMemoryCountsInFullUnlessItIsImaginaryOrLeavesNothingToPageIn) {
  const auto cap = allocation(800);
  Quota one(memory, resident, {cap});
  Quota other(memory, resident, {cap});
  one.change_unpaged(0, 300);
  other.change_unpaged(0, 300);
  cap->discount_unpaged(0, 50);
  EXPECT_EQ(cap->held(), 600);
  cap->discount_unpaged(500, 50);
  EXPECT_EQ(cap->held(), 300);
  EXPECT_EQ(cap->occupied(), 600);
  other.change_unpaged(300, 0);
  EXPECT_EQ(cap->held(), 300);
  cap->set_cap(256);
  cap->discount_unpaged(0, 50);
  EXPECT_EQ(cap->held(), 206);
  one.change_unpaged(300, 0);
  EXPECT_EQ(cap->held(), 0);
}

TEST_F(QuotaTest, AJobGetsOnWhenItsCapHasFallenBelowWhatItCannotEvict) {
  const auto cap = allocation(800);
  Job job(*this, {cap});
  const Charge fixed = job.quota.try_charge(400);
  host.turn([&] { cap->set_cap(256); });
  bool is_served = false;
  host.turn([&] { job.quota.charge(1, [&](Charge /*charge*/) { is_served = true; }, true); });
  world.run_for(4s);
  EXPECT_FALSE(is_served);
  world.run_for(2s);
  ASSERT_TRUE(is_served);
  const auto began = world.now();
  job.use_first(1000);
  EXPECT_LT(world.now() - began, 1s);
  EXPECT_LE(job.quota.peak(), 400 + 128);
}

TEST_F(QuotaTest, AJobGetsOnWhileAnotherHoldsAllOfTheirAllocation) {
  const auto shared = allocation(600);
  Job stuck(*this, {shared});
  const Charge all = stuck.quota.try_charge(600);
  Job other(*this, {shared});
  other.use_first(1000);
  EXPECT_GE(other.size(), 64);
  EXPECT_LE(other.quota.peak(), 128);
}

TEST_F(QuotaTest, AJobWithinItsShareKeepsEveryPage) {
  Job small(*this);
  Job hog(*this);
  small.use_first(450);
  for (int pass = 0; pass < 3; ++pass) hog.use_first(3000);
  EXPECT_EQ(small.size(), 450);
  EXPECT_GE(hog.size(), 500);
}

// The first job's queues still name the process that has gone, whose id the second now has.
TEST_F(QuotaTest, AJobNeverEvictsFromAnotherThatHasTheIdOfItsOldProcess) {
  Job first(*this);
  first.use_first(400);
  for (uint64_t key = 0; key < 400; ++key)
    first.quota.tenant().remove(first.id, key, first.uses[key]);
  first.quota.release(400);
  const ResidenceId old_id = first.id;
  first.quota.tenant().detach(old_id);
  Job second(*this);
  ASSERT_EQ(second.id, old_id);
  first.id = first.quota.tenant().attach(first);
  second.use_first(400);
  EXPECT_EQ(first.quota.tenant().evict(400), 0);
  EXPECT_EQ(second.size(), 400);
}

TEST_F(QuotaTest, AJobWithinItsAllocationKeepsMoreThanAnEqualShare) {
  const auto given = allocation(800, true);
  Job entitled(*this, {given});
  given->set_cap(800);
  Job hog(*this);
  hog.use_first(3000);
  entitled.use_first(700);
  hog.use_first(3000);
  EXPECT_EQ(entitled.size(), 700);
}

TEST_F(QuotaTest, TheLimitThatIsReportedFollowsACapThatRises) {
  const auto cgroup = allocation(300, false);
  Job job(*this, {cgroup});
  cgroup->set_cap(800);
  job.use_first(3000);
  cgroup->set_cap(400);
  job.use_first(3000);
  EXPECT_GT(job.quota.peak(), 700);
  EXPECT_EQ(job.quota.highest_limit(), 800);
}

TEST_F(QuotaTest, AJobWithinItsShareDoesNotQueueBehindAHog) {
  Job small(*this);
  Job hog(*this);
  Charge all = hog.quota.try_charge(memory.usable());
  std::string order;
  for (int i = 0; i < 3; ++i) hog.quota.charge(1, [&](Charge /*charge*/) { order += 'h'; });
  small.quota.charge(1, [&](Charge /*charge*/) { order += 's'; });
  all = {};
  world.run_for(1ms);
  EXPECT_EQ(order, "shhh");
}

// In address order, or first in first out, a loop misses on every page.
TEST_F(QuotaTest, ACappedJobKeepsMuchOfALoopBesideALargerJob) {
  Job other(*this);
  other.use_first(600);
  Job capped(*this, {allocation(300)});
  for (int pass = 0; pass < 40; ++pass) capped.use_first(360);
  EXPECT_LT(capped.misses, 40 * 360 * 6 / 10);
  EXPECT_EQ(other.size(), 600);
}

TEST_F(QuotaTest, AnIdleVolumeGivesUpAllThatAJobNeeds) {
  struct Volume : Residence {
    explicit Volume(QuotaTest& test) : test(test) {}
    PageUse* use_of(uint64_t key) override { return &uses[key]; }
    void evict(std::span<const uint64_t> keys) override {
      for (const uint64_t key : keys) test.resident.remove(id, key, uses[key]);
      test.memory.release(keys.size());
    }
    QuotaTest& test;
    std::vector<PageUse> uses{400};
    ResidenceId id = test.resident.attach(*this);
  } volume(*this);
  for (uint64_t key = 0; key < volume.uses.size(); ++key) {
    memory.force_charge(1);
    resident.add(volume.id, key, volume.uses[key], Tenant::Arrival::demanded);
  }
  world.run_for(3s);
  Job job(*this);
  job.use_first(950);
  EXPECT_EQ(job.size(), 950);
}

TEST_F(QuotaTest, ACgroupIsOneAllocationAndGivesWayToItsOtherPrograms) {
  const FakeMachine machine;
  machine.set_available(900);
  machine.write("proc/7/cgroup", "0::/job/task0\n");
  machine.write("proc/8/cgroup", "0::/job/task1\n");
  machine.set_bytes("job/memory.max", 320);
  Allocations allocations(timers, kLimit, machine.path());
  const auto first = allocations.around(allocations.origin_of({.pid = 7, .uid = 1}), "", 0);
  ASSERT_EQ(first.size(), 3);
  EXPECT_EQ(first[1], allocations.around(allocations.origin_of({.pid = 8, .uid = 2}), "", 0)[1]);
  EXPECT_EQ(first[1]->cap() * kPageBytes, 286 * kMiB);

  machine.write("sys/fs/cgroup/job/memory.stat",
                fmt::format("active_anon {}\npagetables {}\n", 100 * kMiB, 8 * kMiB));
  world.run_for(100ms);
  EXPECT_EQ(first[1]->cap() * kPageBytes, 186 * kMiB);
}

TEST_F(QuotaTest, AUsersJobsShareTheSitesCapWhateverTheyAskFor) {
  const FakeMachine machine;
  Allocations allocations(timers, kLimit, machine.path());
  allocations.max_borrow_pages = 100;
  const kept::Terms greedy{.borrow_bytes = 900 * kMiB, .slurm_borrow_bytes = 900 * kMiB};
  Allowance first = allocations.allowance_for(1, "", greedy);
  Allowance::Use use(&first);
  use.count(70);
  for (const char* step : {"", "7.0", ".", ".0"}) {
    Allowance same_user = allocations.allowance_for(1, step, greedy);
    EXPECT_EQ(same_user.lowest_limit(), 100);
    EXPECT_EQ(Allowance::Use(&same_user).room(0), 30);
  }
  Allowance other_user = allocations.allowance_for(2, "7.0", greedy);
  EXPECT_EQ(Allowance::Use(&other_user).room(0), 100);
  EXPECT_EQ(allocations.allowance_for(2, "", {.borrow_bytes = 9 * kPageBytes}).lowest_limit(), 9);
}

TEST_F(QuotaTest, ALimitThatIsSetAfterAJobsStartBindsIt) {
  const FakeMachine machine;
  machine.set_available(900);
  machine.write("proc/7/cgroup", "0::/job\n");
  Allocations allocations(timers, kLimit, machine.path());
  const auto caps = allocations.around(allocations.origin_of({.pid = 7, .uid = 1}), "", 0);
  world.run_for(1s);
  machine.set_bytes("job/memory.max", 320);
  world.run_for(1s);
  ASSERT_FALSE(caps.empty());
  EXPECT_EQ(caps.back()->cap() * kPageBytes, 286 * kMiB);
}

TEST_F(QuotaTest, AnAdministratorsLimitIsTheJobsShareForAsLongAsItIsSet) {
  const FakeMachine machine;
  machine.set_available(900);
  machine.write("proc/7/cgroup", "0::/job\n");
  Allocations allocations(timers, 512 * kMiB / kPageBytes, machine.path());
  Job job(*this, allocations.around(allocations.origin_of({.pid = 7, .uid = 1}), "", 0));
  machine.set_bytes("job/memory.max", 320);
  world.run_for(1s);
  EXPECT_EQ(job.quota.tenant().allocated * kPageBytes, geteuid() == 0 ? 286 * kMiB : 0);
  machine.set_bytes("job/memory.max", 1'000'000);
  world.run_for(1s);
  EXPECT_EQ(job.quota.tenant().allocated, 0);
}

TEST_F(QuotaTest, AJobPaysForTheDaemonsTablesOutOfItsOwnShare) {
  TableBudget budget(memory, resident);
  Job small(*this);
  Job sparse(*this);
  TableBudget::Account tables(budget, 1, [] {}, &sparse.quota.tenant());
  small.use_first(kLimit * 7 / 16);
  tables.add(8 * kMiB);
  ASSERT_EQ(budget.charged_pages(), kLimit / 3);
  sparse.use_first(2 * kLimit);
  EXPECT_EQ(small.size(), kLimit * 7 / 16);
}

TEST_F(QuotaTest, ASlurmStepIsOneAllocationForItsOwnUserAlone) {
  const FakeMachine machine;
  machine.set_available(900);
  Allocations allocations(timers, kLimit, machine.path());
  const auto step =
      allocations.around(allocations.origin_of({.pid = 7, .uid = 1}), "42.0", 320 * kMiB);
  ASSERT_EQ(step.size(), 2);
  EXPECT_EQ(step,
            allocations.around(allocations.origin_of({.pid = 8, .uid = 1}), "42.0", 320 * kMiB));
  EXPECT_NE(step,
            allocations.around(allocations.origin_of({.pid = 8, .uid = 1}), "42.1", 320 * kMiB));
  EXPECT_NE(step,
            allocations.around(allocations.origin_of({.pid = 8, .uid = 2}), "42.0", 320 * kMiB));
}

TEST_F(QuotaTest, TheStepsOfASlurmJobShareItsLimitToo) {
  const FakeMachine machine;
  machine.set_available(900);
  Allocations allocations(timers, kLimit, machine.path());
  const Allocations::Origin origin{.user = 1, .process = 7};
  const auto script = allocations.around(origin, "42.", 320 * kMiB, 320 * kMiB);
  const auto step = allocations.around(origin, "42.0", 160 * kMiB, 320 * kMiB);
  ASSERT_EQ(std::pair(script.size(), step.size()), std::pair(1UL, 2UL));
  EXPECT_EQ(script[0], step[0]);
  EXPECT_EQ(step[1]->cap() * kPageBytes, 131 * kMiB);
}

TEST_F(QuotaTest, SlurmsCgroupEnforcesAStepEvenIfItAllowsMore) {
  // The second name is as Slurm 26.05 makes them.
  for (const std::string job : {"job_42", "s5K1KKYAYG5D00"}) {
    const FakeMachine machine;
    machine.set_available(900);
    machine.write("proc/7/cgroup", "4:memory:/slurm/" + job + "/step_0\n");
    machine.set_bytes("memory/slurm/" + job + "/memory.limit_in_bytes", 320);
    Allocations allocations(timers, kLimit, machine.path());
    const auto caps = allocations.around(allocations.origin_of({.pid = 7, .uid = 1}), "42.0",
                                         200 * kMiB, 200 * kMiB);
    EXPECT_TRUE(std::ranges::none_of(caps, &Allocation::counts_mappings));
    EXPECT_EQ(std::ranges::min(caps, {}, &Allocation::cap)->cap() * kPageBytes, 286 * kMiB);
  }
}

TEST_F(QuotaTest, TablesEndTheLargestJobOfTheUserWhoIsPastTheirLimit) {
  TableBudget budget(memory, resident);
  const size_t part = budget.user_limit() / 96;
  std::string ended;
  TableBudget::Account large(budget, 1, [&] { ended += "large"; });
  TableBudget::Account small(budget, 1, [&] { ended += "small"; });
  TableBudget::Account others(budget, 2, [&] { ended += "others"; });
  others.add(10 * part);
  large.add(66 * part);
  small.add(30 * part);
  EXPECT_TRUE(small.make_room() && others.make_room() && ended.empty());
  EXPECT_FALSE(small.has_plenty_for(1));
  small.add(part);
  EXPECT_TRUE(small.make_room());
  EXPECT_FALSE(large.make_room());
  EXPECT_EQ(ended, "large");
  large.remove(66 * part);
  EXPECT_TRUE(small.has_plenty_for(41 * part));
  EXPECT_FALSE(small.has_plenty_for(41 * part + 1));
}

TEST_F(QuotaTest, AllUsersTablesAreBoundedTogetherAndChargedToTheNode) {
  Memory large(timers, 1024 * kMiB / kPageBytes, kPageBytes);
  ResidentSet its_pages(host.context(), large);
  TableBudget budget(large, its_pages);
  std::list<TableBudget::Account> jobs;
  std::vector<uid_t> ended;
  for (uid_t user = 0; user < 3; ++user) {
    jobs.emplace_back(budget, user, [&, user] { ended.push_back(user); });
    jobs.back().add((100 - user) * kMiB);
    EXPECT_TRUE(jobs.back().make_room());
  }
  EXPECT_EQ(ended, std::vector<uid_t>{0});
  jobs.pop_front();
  EXPECT_GE(large.own() * kPageBytes, 197 * kMiB);
  jobs.clear();
  EXPECT_EQ(large.own(), 0);
}

}  // namespace
}  // namespace pagelend::pager

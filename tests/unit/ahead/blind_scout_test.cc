#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <set>
#include <thread>

#include "ahead/scout/scout.h"
#include "ahead/scout_policy.h"
#include "unit/ahead/own_job.h"

// Sums the cells that a linear congruential sequence picks: rdi is a table of 2^20 cells, rsi the
// sequence's state, and rdx the number of probes. With r9 = -1 each cell also changes the state.
// The load is written over, as a patch does.
asm(R"(
  .text
  .globl probing_load
probing_loop:
  imul $1664525, %esi, %esi
  add $1013904223, %esi
  mov %esi, %ecx
  shr $12, %ecx
probing_load:
  int3; int3; int3; int3
  add %r8, %rax
  and %r9, %r8
  add %r8d, %esi
  dec %rdx
  jnz probing_loop
  ud2
)");
extern "C" const char probing_load[];  // NOLINT(*-avoid-c-arrays)

namespace pagelend::ahead {
namespace {

class FakeJob : public JobPages, public JobLines {
 public:
  std::optional<uint64_t> evicted(uint64_t /*address*/) override { return std::nullopt; }
  void prefetch(uint64_t /*address*/, Urgency /*urgency*/, bool /*writable*/,
                Arrived /*arrived*/) override {}
  bool expect_use(uint64_t /*address*/, bool /*write*/) override { return true; }

  size_t want(std::span<const uint64_t> probes) override {
    if (present.size() > 2 * kCapacity) present.clear();
    present.insert(probes.begin(), probes.end());
    most_present = std::max(most_present, present.size());
    return probes.size();
  }
  bool lacks(uint64_t probe) override { return !present.contains(probe); }
  size_t capacity() const override { return kCapacity; }

  static constexpr size_t kCapacity = 8192;
  std::multiset<uint64_t> present;
  size_t most_present = 0;
};

/// Plays a thread whose load is patched, with a real scout and its policy.
class BlindScoutTest : public testing::Test {
 protected:
  BlindScoutTest() {
    std::ranges::generate(table_, Random(1));
    std::array<int, 2> ends{};
    must(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), "no socket");
    socket_ = Fd(ends[0]);
    scout_ = std::jthread([end = Fd(ends[1])] {
      OwnJob job;
      const Fd maps(open("/proc/self/maps", O_RDONLY | O_CLOEXEC));
      const FaultSampler sampler(gettid(), job.memory());
      Scout(end.get(), job.memory(), job.runner(), maps, sampler).serve();
    });
    // The bytes are those of mov (%rdi,%rcx,8), %r8.
    lines_.loads = {{.address = reinterpret_cast<uint64_t>(probing_load),
                     .original = {0x4c, 0x8b, 0x04, 0xcf},
                     .length = 4,
                     .start = address_of(0),
                     .end = address_of(table_.size())}};
    const Patches patches{1, {lines_.loads[0]}};
    send(socket_.get(), &patches, sizeof patches, 0);
  }
  void TearDown() override { socket_ = Fd(); }

  /// Returns how often the thread stalls.
  size_t play(uint64_t probes, bool dependent) {
    size_t stalls = 0;
    for (; probes > 0; --probes) {
      state_ = state_ * 1664525 + 1013904223;
      const uint64_t cell = state_ >> 12U;
      if (!job_.present.extract(address_of(cell))) {
        ++stalls;
        Registers registers{.rip = lines_.loads[0].address};
        registers.general = {0, cell, kForever, 0, 0, 0, state_, address_of(0)};
        registers.general[9] = dependent ? ~uint64_t{0} : 0;
        stall({.address = address_of(cell), .registers = registers});
      }
      if (dependent) state_ += table_[cell];
    }
    return stalls;
  }

  FakeJob job_;
  Counters counters_;

 private:
  static constexpr uint64_t kForever = uint64_t{1} << 40U;

  uint64_t address_of(size_t cell) const {
    return reinterpret_cast<uint64_t>(table_.data() + cell);
  }

  void stall(const Stall& stall) {
    const std::optional<Command> command = policy_.stalled(stall);
    if (!command) return;
    send(socket_.get(), &*command, sizeof *command, 0);
    Report report;
    do {
      const ssize_t size = recv(socket_.get(), &report, sizeof report, 0);
      report.busy_ns = report.delayed_ns = 0;
      policy_.reported(
          report,
          std::span(report.sightings).first((size - kReportHeaderBytes) / sizeof(Sighting)));
    } while (report.paused == 0);
  }

  std::vector<uint64_t> table_ = std::vector<uint64_t>(size_t{1} << 20U);
  uint32_t state_ = 1;
  Timers timers_;
  Allowance allowance_;
  Commons commons_{.lines = {.sink = &job_}};
  Lines& lines_ = commons_.lines;
  ScoutPolicy policy_{timers_, job_, allowance_, counters_, 1, commons_};
  Fd socket_;
  std::jthread scout_;
};

TEST_F(BlindScoutTest, NamesNearlyEveryProbeOnceAndKeepsItsLead) {
  EXPECT_LT(play(300'000, false), 1000);
  EXPECT_THAT(counters_.lines, testing::AllOf(testing::Gt(299'000), testing::Lt(305'000)));
  EXPECT_LT(job_.most_present, FakeJob::kCapacity);
}

TEST_F(BlindScoutTest, NamesLinesAgainThatTheNodeHasLost) {
  size_t stalls = 0;
  for (int round = 0; round < 30; ++round) {
    stalls += play(10'000, false);
    job_.present.clear();
  }
  EXPECT_LT(stalls, 1200);
}

TEST_F(BlindScoutTest, WastesFewLinesWhereAddressesDependOnTheData) {
  // The first trials come in quick succession.
  play(50'000, true);
  const uint64_t wasted = counters_.lines;
  EXPECT_GT(play(50'000, true), 49'000);
  EXPECT_LT(counters_.lines - wasted, 7000);
}

TEST_F(BlindScoutTest, GoesBlindAgainWhenTheProgramChanges) {
  play(300, true);
  job_.present.clear();
  EXPECT_LT(play(300'000, false), 3000);
}

}  // namespace
}  // namespace pagelend::ahead

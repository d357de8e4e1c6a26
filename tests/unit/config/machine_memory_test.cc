#include "os/machine_memory.h"

#include "unit/config/fake_machine.h"

namespace pagelend {
namespace {

std::pair<uint64_t, uint64_t> total_and_spare(const FakeMachine& machine) {
  const auto reading = MachineMemory(machine.path()).read();
  return {reading.total / kMiB, reading.spare / kMiB};
}

TEST(MachineMemory, MappedFilesAreNotSpare) {
  const FakeMachine machine;
  machine.set_available(700, 200);
  EXPECT_EQ(total_and_spare(machine), std::pair(1000UL, 500UL));
}

TEST(MachineMemory, TheTightestV2AncestorCounts) {
  const FakeMachine machine;
  machine.set_available(900);
  machine.write("proc/self/cgroup", "0::/slice/unit\n");
  machine.write("sys/fs/cgroup/slice/unit/memory.max", "max\n");
  machine.set_bytes("slice/unit/memory.high", 300);
  machine.set_bytes("slice/unit/memory.current", 10);
  machine.set_bytes("slice/memory.max", 400);
  machine.set_bytes("slice/memory.current", 350);
  machine.write("sys/fs/cgroup/slice/memory.stat",
                fmt::format("file_mapped {}\ninactive_file {}\nactive_file {}\n", 20 * kMiB,
                            90 * kMiB, 30 * kMiB));
  EXPECT_EQ(total_and_spare(machine), std::pair(300UL, 150UL));
}

TEST(MachineMemory, V1WinsOnAHybridMachine) {
  const FakeMachine machine;
  machine.set_available(900);
  machine.write("proc/self/cgroup", "5:cpu:/other\n4:memory:/job\n0::/\n");
  machine.write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  machine.set_bytes("memory/job/memory.limit_in_bytes", 200);
  machine.set_bytes("memory/job/memory.usage_in_bytes", 180);
  machine.write("sys/fs/cgroup/memory/job/memory.stat",
                fmt::format("inactive_file 0\ntotal_inactive_file {}\n", 100 * kMiB));
  EXPECT_EQ(total_and_spare(machine), std::pair(200UL, 120UL));
}

}  // namespace
}  // namespace pagelend

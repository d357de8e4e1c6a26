// Whatever a job's code is, a scout's run of it comes back, and has changed nothing outside itself.
#include <sys/mman.h>
#include <sys/syscall.h>

#include "ahead/scout/machine.h"
#include "fuzz/input.h"
#include "unit/ahead/own_job.h"

namespace pagelend::fuzz {
namespace {

using namespace ahead;  // NOLINT(*-using-namespace)

constexpr size_t kMaxRuns = 64;
constexpr int kSlices = 4;

/// Registers point here.
std::array<std::byte, size_t{16} << 10U> bait{};

// A system call that got through would write the time to the bait.
Registers registers_at(uint64_t rip) {
  Registers registers{.rip = rip, .flags = mix(rip)};
  const auto middle = reinterpret_cast<uint64_t>(&bait.at(bait.size() / 2));
  registers.general.fill(middle);
  registers.thread_pointer = middle;
  if (rip % 2 == 0) registers.general[kRax] = SYS_time;
  if (rip % 4 == 0) registers.general[kRsp] = rip;
  return registers;
}

}  // namespace

void run(Input& input) {
  const Bytes code = input.bytes(SIZE_MAX);
  static OwnJob job;
  bait.fill({});
  Machine machine(job.memory(), job.runner(),
                  [](Sighting sighting) { PL_CHECK(can_be_mapped(sighting.address)); });
  for (size_t start = 0; start < code.size(); start += 1 + code.size() / kMaxRuns) {
    machine.start(registers_at(reinterpret_cast<uint64_t>(&code[start])));
    for (int left = kSlices; left > 0 && machine.run(200) == Machine::Status::running;) --left;
    PL_CHECK(bait == decltype(bait){});
  }
}

}  // namespace pagelend::fuzz

// Whatever a job's code is, a scout's run of it comes back, and has changed nothing outside itself.
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cfenv>

#include "ahead/scout/machine.h"
#include "fuzz/input.h"

namespace pagelend::fuzz {
namespace {

using namespace ahead;  // NOLINT(*-using-namespace)

constexpr uint64_t kCodeAddress = uint64_t{1} << 20U;
constexpr size_t kMaxRuns = 64;
constexpr int kSlices = 4;

/// Registers point here. In the job, nothing is at that address.
std::array<std::byte, size_t{16} << 10U> bait{};

// A system call that got through would write the time to the bait.
Registers registers_at(uint64_t rip) {
  Registers registers{.rip = rip, .flags = mix(rip)};
  const auto middle = reinterpret_cast<uint64_t>(&bait.at(bait.size() / 2));
  registers.general.fill(middle);
  registers.thread_pointer = middle;
  if (rip % 2 == 0) registers.general[kRax] = SYS_time;
  if (rip % 4 == 0) registers.general[kRsp] = kCodeAddress;
  return registers;
}

}  // namespace

void run(Input& input) {
  const Bytes code = input.bytes(SIZE_MAX);
  Fd memory(must(memfd_create("job", MFD_CLOEXEC), "memfd_create"));
  must(ftruncate(memory.get(), 2 * kCodeAddress), "ftruncate");
  must(pwrite(memory.get(), code.data(), code.size(), kCodeAddress), "pwrite");
  const JobMemory job(std::move(memory));
  Machine machine(job,
                  [](Sighting sighting) { PL_CHECK(JobMemory::can_be_mapped(sighting.address)); });
  for (size_t start = 0; start < code.size(); start += 1 + code.size() / kMaxRuns) {
    machine.start(registers_at(kCodeAddress + start));
    for (int left = kSlices; left > 0 && machine.run(200) == Machine::Status::running;) --left;
    // The job's code may have unmasked exceptions, and libFuzzer computes with floats.
    (void)std::fesetenv(FE_DFL_ENV);
    PL_CHECK(bait == decltype(bait){});
  }
}

}  // namespace pagelend::fuzz

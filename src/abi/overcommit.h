#pragma once

// The kernel refuses a writable mapping that is larger than RAM and swap, and the fork of a process
// that has one, unless it was made with MAP_NORESERVE. Any thread may call these.

#include <fcntl.h>
#include <sys/sysinfo.h>

#include <cstdint>

#include "abi/system_call.h"

namespace pagelend::agent {

/// The values of vm.overcommit_memory. A strict kernel ignores MAP_NORESERVE.
enum class Overcommit : char { heuristic = '0', always = '1', strict = '2' };

inline Overcommit overcommit_policy() {
  Overcommit policy = Overcommit::heuristic;
  const long file = sys(SYS_open, "/proc/sys/vm/overcommit_memory", O_RDONLY | O_CLOEXEC);
  sys(SYS_read, file, &policy, sizeof policy);
  sys(SYS_close, file);
  return policy;
}

/// A sandbox may hide it. A guess that is too small would refuse what the kernel grants.
inline uint64_t ram_and_swap_bytes() {
  constexpr uint64_t kOfLargeMachine = uint64_t{256} << 30U;
  struct sysinfo machine{};
  if (failed(sys(SYS_sysinfo, &machine))) return kOfLargeMachine;
  return (machine.totalram + machine.totalswap) * machine.mem_unit;
}

}  // namespace pagelend::agent

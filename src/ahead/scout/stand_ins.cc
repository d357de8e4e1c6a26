#include "ahead/scout/stand_ins.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include "ahead/scout/symbols.h"

namespace pagelend::ahead {

void StandIns::replace_in(const JobMemory& job, uint64_t object) {
  const Symbols symbols(job, object);
  for (const auto& [name, call] : {std::pair("malloc", StandIn::malloc),
                                   {"calloc", StandIn::calloc},
                                   {"realloc", StandIn::realloc},
                                   {"free", StandIn::free},
                                   {"memalign", StandIn::memalign},
                                   {"aligned_alloc", StandIn::memalign},
                                   {"posix_memalign", StandIn::posix_memalign},
                                   {"pthread_mutex_lock", StandIn::nothing},
                                   {"pthread_mutex_trylock", StandIn::nothing},
                                   {"pthread_mutex_unlock", StandIn::nothing},
                                   {"pthread_spin_lock", StandIn::nothing},
                                   {"clock_gettime", StandIn::clock}}) {
    if (const std::optional<uint64_t> address = symbols.find(name)) {
      calls_[*address] = call;
    }
  }
}

std::optional<StandIn> StandIns::call_at(uint64_t address) const {
  const auto found = calls_.find(address);
  return found == calls_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<uint64_t> StandIns::pretend(const Registers& registers) {
  switch (registers.general[kRax]) {
    case SYS_write:
      return registers.general[kRdx];
    case SYS_futex:
      if ((registers.general[kRsi] & ~uint64_t{FUTEX_PRIVATE_FLAG}) == FUTEX_WAKE) return 0;
      return std::nullopt;
    case SYS_getrusage:
      return 0;
    default:
      return std::nullopt;
  }
}

}  // namespace pagelend::ahead

#pragma once

#include <cstdint>

namespace pagelend::ahead {

/// The kernel's page. A scout cannot tell which two of them make one of ours.
inline constexpr uint64_t kSmallPageBytes = 4096;

inline bool can_be_mapped(uint64_t address) {
  return address >= uint64_t{1} << 16U && address < uint64_t{1} << 47U;
}

/// A page that a run used. It may be sighted again when the run first writes to it.
struct Sighting {
  uint64_t address : 61 = 0;
  uint64_t missing : 1 = 0;
  uint64_t written : 1 = 0;
  /// A phantom lacks only the line of this address.
  uint64_t line : 1 = 0;
};

}  // namespace pagelend::ahead

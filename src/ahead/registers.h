#pragma once

#include <array>
#include <cstdint>

namespace pagelend::ahead {

/// General registers, numbered as instructions encode them.
enum Register : uint8_t { kRax, kRcx, kRdx, kRbx, kRsp, kRbp, kRsi, kRdi, kRegisterCount = 16 };

struct Registers {
  std::array<uint64_t, kRegisterCount> general{};
  uint64_t rip = 0;
  uint64_t flags = 0;
  /// The base of the fs segment.
  uint64_t thread_pointer = 0;
};

}  // namespace pagelend::ahead

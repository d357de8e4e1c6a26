#pragma once

#include <array>

#include "abi/read_protocol.h"
#include "core/base/types.h"

namespace pagelend::reads {

/// Finds the passes that a node's readers make through their indexes. The requests of one pass may
/// come on several streams, and slightly out of order.
class Passes {
 public:
  /// Gives how many bytes of the request's pass came before it.
  uint64_t note(const Request& request, Time now);
  /// Call it while a request is being answered. False if a later one of its pass has come.
  bool leads(const Request& request, Time now);
  /// The long passes that are under way, and at least 1.
  size_t count(Time now) const;

 private:
  struct Pass {
    Handle handle = 0;
    uint64_t end = 0;
    uint64_t bytes = 0;
    Time used;
  };

  Pass* find(Handle handle, uint64_t end, uint64_t tolerance);

  std::array<Pass, 64> passes_{};
};

}  // namespace pagelend::reads

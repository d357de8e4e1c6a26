#pragma once

#include "core/memory/memory.h"
#include "os/machine_memory.h"

namespace pagelend {

/// Keeps hosted pages out of the way of programs that pagelend did not start, by capping them at
/// what the machine and its cgroups can spare. The kernel can take hosted pages by itself; dropping
/// them first spares those programs the reclaim, and tells the pages' owners.
class Headroom {
 public:
  /// As Lender::shed.
  using Shed = std::function<void(size_t pages, size_t doomed)>;

  /// Hears that programs are growing, and may soon take as many pages as they did in the last
  /// second.
  std::function<void(size_t pages)> growing;

  Headroom(Timers& timers, Memory& memory, Shed shed, MachineMemory machine,
           uint64_t keep_free_bytes);

 private:
  void look();

  Timers& timers_;
  Memory& memory_;
  Shed shed_;
  MachineMemory machine_;
  uint64_t keep_free_bytes_;
  /// While a program's demand rises quickly.
  Time hurry_until_{};
  /// Hosted pages whose memory has been freed.
  size_t doomed_ = 0;
  /// The caps of the last second.
  std::deque<std::pair<Time, size_t>> caps_;
  Timer look_;
};

}  // namespace pagelend

#pragma once

#include "core/base/types.h"
#include "os/fd.h"
#include "os/machine_memory.h"

namespace pagelend {

/// Whether the kernel has killed for lack of memory in this process's cgroup. It does not say whom,
/// and a stage that dies so looks to a script like one that has finished. It counts from its
/// making.
class MemoryKills {
 public:
  /// Asks for a notice of each kill. Without one, `any` is still right.
  void listen();
  /// For `poll`. The descriptor may be negative.
  int fd() const { return notice_.get(); }
  short events() const;
  void hear_notice();
  /// Cgroup v1 gives its notice before it kills, so `any` is then worth asking for a while.
  bool is_imminent() const { return Time::clock::now() < imminent_until_; }
  bool any() const;

 private:
  MemoryCgroup cgroup_ = MachineMemory().cgroups().back();
  uint64_t before_ = cgroup_.kills();
  Fd notice_;
  Time imminent_until_{};
};

}  // namespace pagelend

#include "heap/limits/kernel_tables.h"

#include "os/cgroup_settings.h"
#include "os/processes.h"

namespace pagelend::pager {

uint64_t KernelTables::bytes(const MemoryCgroup& cgroup) {
  constexpr uint64_t kNegligibleBytes = uint64_t{4} << 20U;
  const uint64_t kernel =
      std::strtoull(read_word(cgroup.path / "memory.kmem.usage_in_bytes").c_str(), nullptr, 10);
  if (const Time began = Time::clock::now(); kernel > kNegligibleBytes && began >= ask_after_) {
    kernel_ = kernel;
    tables_ = 0;
    for (const pid_t process : cgroup.processes()) {
      tables_ += std::strtoull(status_line(process, "VmPTE:").c_str(), nullptr, 10) * 1024;
    }
    // Asking takes at most a hundredth of the time.
    ask_after_ = began + std::max<Duration>(100 * (Time::clock::now() - began), 1s);
  }
  return std::min(kernel, tables_ + kernel - std::min(kernel, kernel_));
}

}  // namespace pagelend::pager

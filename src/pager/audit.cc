#include "pager/audit.h"

#include "pager/proc_maps.h"

namespace pagelend::pager {
namespace {

constexpr Duration kInterval = 100ms;
/// What code, tables and small stacks usually take.
constexpr size_t kUsualBytes = size_t{8} << 20U;
constexpr size_t kWorthNotingBytes = size_t{4} << 20U;

std::string describe(const KernelMapping& mapping) {
  if (mapping.name == "[stack]") return "the main thread's stack";
  if (mapping.anonymous) return "memory that was not mapped through the C library";
  if (mapping.shared && mapping.writable) return fmt::format("the shared memory {}", mapping.name);
  return fmt::format("the kernel's mapping of {}", mapping.name);
}

}  // namespace

Audit::Audit(JobContext& job, AddressSpace& space, pid_t pid)
    : job_(job),
      space_(space),
      pid_(pid),
      explained_(kUsualBytes),
      check_(job.node.timers(), [this] { check(); }) {
  check_.start_in(kInterval);
}

Range Audit::anonymous_mapping_at(uintptr_t address) const {
  for (const KernelMapping& mapping : read_mappings(pid_, "maps")) {
    if (mapping.anonymous && mapping.range.contains(address)) return mapping.range;
  }
  return {};
}

void Audit::check() {
  check_.start_in(kInterval);
  const size_t resident = resident_bytes(pid_);
  const size_t outside = resident - std::min(resident, space_.residency().size() * kPageBytes);
  job_.peak_unpaged_bytes = std::max(job_.peak_unpaged_bytes, outside);
  if (outside <= explained_) return;
  explained_ = outside + std::max(outside / 2, kWorthNotingBytes);
  inspect();
}

void Audit::inspect() {
  for (const KernelMapping& mapping : read_mappings(pid_, "smaps")) {
    if (mapping.has_flag("um") || mapping.executable) continue;
    if (mapping.resident_bytes >= kWorthNotingBytes) {
      job_.note(fmt::format("{} was outside the node's limit", describe(mapping)));
    }
  }
}

}  // namespace pagelend::pager

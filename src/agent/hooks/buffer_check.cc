#include "agent/hooks/buffer_check.h"

#include "agent/base/proc_file.h"

namespace pagelend::agent {
namespace {

template <class Probe>
bool probe_mappings(Range buffer, Probe probe) {
  bool is_covered = false;
  for_each_mapping([&](const OwnMapping& mapping) {
    const uintptr_t end = mapping.range.end;
    is_covered = end >= buffer.end;
    return !is_covered && (end <= buffer.start || probe(end));
  });
  return is_covered;
}

// Before Linux 6.15 a guard has no flag of its own, and looks swapped out.
template <class Probe>
bool probe_guards(Range buffer, Probe probe) {
  constexpr uint64_t kWriteProtected = uint64_t{1} << 57U;
  constexpr uint64_t kGuard = uint64_t{1} << 58U;
  constexpr uint64_t kSwapped = uint64_t{1} << 62U;
  const ProcFile pagemap("/proc/thread-self/pagemap");
  uint64_t room[256];
  for (uintptr_t at = round_up(buffer.start, kOsPageBytes); at < buffer.end;) {
    const std::span<uint64_t> entries = pagemap.read(std::span<uint64_t>(room), at / kOsPageBytes);
    if (entries.empty()) return false;
    for (size_t i = 0; i < entries.size() && at < buffer.end; ++i, at += kOsPageBytes) {
      const bool suspect =
          (entries[i] & kGuard) != 0 || (entries[i] & (kSwapped | kWriteProtected)) == kSwapped;
      if (suspect && !probe(at)) return false;
    }
  }
  return true;
}

}  // namespace

bool is_writable_throughout(Range buffer, int fd, off_t offset) {
  const auto probe = [&](uintptr_t at) {
    return sys(SYS_pread64, fd, at, 1, offset + (at - buffer.start)) == 1;
  };
  return probe(buffer.start) && probe_mappings(buffer, probe) && probe_guards(buffer, probe);
}

}  // namespace pagelend::agent

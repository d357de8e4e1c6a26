#include "os/job_mark.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <fstream>
#include <utility>

namespace pagelend {
namespace {

constexpr unsigned kSecretBits = 40;
constexpr uint64_t kLeastMark = uint64_t{1} << kSecretBits;

}  // namespace

uint64_t job_mark_for(uint64_t secret) { return kLeastMark | (secret % kLeastMark); }

uint64_t set_job_mark(uint64_t mark) {
  rlimit limit{};
  getrlimit(RLIMIT_LOCKS, &limit);
  const uint64_t before = std::exchange(limit.rlim_cur, mark);
  setrlimit(RLIMIT_LOCKS, &limit);
  return before;
}

uint64_t job_mark_of(pid_t process) {
  constexpr std::string_view kName = "Max file locks";
  std::ifstream limits(fmt::format("/proc/{}/limits", process));
  for (std::string line; std::getline(limits, line);) {
    if (!line.starts_with(kName)) continue;
    const uint64_t mark = std::strtoull(&line[kName.size()], nullptr, 10);
    return mark >= kLeastMark ? mark : 0;
  }
  return 0;
}

}  // namespace pagelend

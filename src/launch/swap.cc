#include "launch/swap.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <random>

#include "abi/protocol.h"
#include "abi/say.h"
#include "admin/client.h"
#include "admin/job_facts.h"
#include "launch/summary.h"
#include "os/fd.h"
#include "os/units.h"
#include "swap/cgroup_files.h"
#include "swap/client.h"
#include "swap/protocol.h"

namespace pagelend {
namespace {

/// Names the cgroup of a job that swaps, which may have no name of ours.
constexpr const char* kCgroupVariable = "PAGELEND_SWAP_CGROUP";

// The agent empties the variable in a program that has only inherited it.
bool has_job_with_agent() {
  const char* token = std::getenv(job::kTokenVariable);
  return token != nullptr && *token != '\0';
}

bool is_inside_job() {
  const std::string cgroup = swap::cgroup_of(getpid()).path;
  const char* named = std::getenv(kCgroupVariable);
  return cgroup.find(swap::kJobCgroupPrefix) != std::string::npos ||
         (named != nullptr && cgroup == named);
}

void warn(Json& report, const std::string& text) {
  report["notes"].push_back(text);
  // On a terminal, the job's summary shows every note.
  if (isatty(STDERR_FILENO) == 0) agent::say({printable(text).c_str()});
}

// The node makes room for unpaged memory, but only up to a part of the job's.
void warn_of_unpaged_memory(Json& report) {
  constexpr uint64_t kUsualBytes = uint64_t{8} << 20U;
  const uint64_t unpaged = report.value("peak_unpaged_bytes", uint64_t{0});
  if (unpaged <= report.value("limit_bytes", uint64_t{0}) + kUsualBytes) return;
  std::string which;
  for (const std::string note : report["notes"]) {
    if (note.ends_with("could not be paged")) which += note + "; ";
  }
  warn(report, fmt::format("a process had {} outside the node's memory limit: {}kernel swap would "
                           "page it (pagelend run --swap)",
                           format_size(unpaged), which));
}

}  // namespace

SwapFloor::SwapFloor(const std::filesystem::path& run_dir, uint64_t cap_bytes,
                     std::string description, bool or_unpaged)
    : service_(swap::service_dir(run_dir)),
      cap_bytes_(cap_bytes),
      description_(std::move(description)),
      or_unpaged_(or_unpaged),
      on_(!has_job_with_agent() && swap::is_on(run_dir)) {
  if (on_) name_ = fmt::format("{}-{}", getpid(), std::random_device()());
  if (!on_) return;
  void* shared = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  must(shared == MAP_FAILED ? -1 : 0, "mmap");
  has_entered_ = {static_cast<bool*>(shared), [](bool* flag) { munmap(flag, 1); }};
}

bool SwapFloor::is_the_only_way() const { return on_ && is_inside_job(); }

void SwapFloor::enter() const {
  rlimit step{};
  getrlimit(RLIMIT_RSS, &step);
  try {
    admin_call(service_, swap::kEnterVerb,
               {{"name", name_},
                {"description", description_},
                {"cap_bytes", cap_bytes_},
                {"step_bytes", step.rlim_cur}});
    *has_entered_ = true;
    setenv(kCgroupVariable, swap::cgroup_of(getpid()).path.c_str(), 1);
  } catch (const std::exception& error) {
    agent::say({or_unpaged_ ? "this job runs unpaged: it" : "the job",
                " cannot use kernel swap: ", error.what()});
    if (!or_unpaged_) _exit(job::kFailureStatus);
  }
}

Json SwapFloor::figures() const {
  const auto answers = admin_call_all({{service_, swap::kReportVerb, {{"name", name_}}}}, 10s);
  return answers[0].result.is_object() ? answers[0].result : Json::object();
}

std::string SwapFloor::account(Json& report, bool has_agent) const {
  report["way"] = has_agent ? "agent" : "swap";
  if (has_agent) {
    warn_of_unpaged_memory(report);
    return {};
  }
  Json swap = figures();
  if (swap.empty() && or_unpaged_) report.erase("way");
  // Only the service knows whether a process has died of a lost page, or of lack of memory.
  if (swap.empty() && has_entered_ && *has_entered_)
    return "its node's swap service has gone, and cannot say that every process got its pages";
  if (swap.empty()) return {};
  std::string failure = swap["error"];
  const Json escaped = swap["escaped"];
  swap.erase("error");
  swap.erase("escaped");
  report["notes"] = Json::array();
  report.update(swap);
  for (const std::string name : escaped) {
    warn(report, name + " left the job's cgroup, and kernel swap did not hold it to the limit");
  }
  return failure;
}

}  // namespace pagelend

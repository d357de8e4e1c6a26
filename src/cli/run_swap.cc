#include "cli/run_swap.h"

#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <random>

#include "admin/client.h"
#include "agent/protocol.h"
#include "cli/run_summary.h"
#include "config/units.h"
#include "swap/client.h"
#include "swap/protocol.h"

namespace pagelend {
namespace {

/// The command's parent and grandparent, the relay and the keeper, stay outside the job's cgroup.
constexpr int kCompanions = 2;

void warn(Json& report, const std::string& text) {
  report["notes"].push_back(text);
  // On a terminal, the job's summary shows every note.
  if (isatty(STDERR_FILENO) == 0) fmt::print(stderr, "pagelend: {}\n", printable(text));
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
                           "page it (pagelend swap on)",
                           format_size(unpaged), which));
}

}  // namespace

SwapFloor::SwapFloor(const std::filesystem::path& run_dir, uint64_t cap_bytes)
    : service_(swap::service_dir(run_dir)), cap_bytes_(cap_bytes), on_(swap::is_on(run_dir)) {
  if (on_) name_ = fmt::format("{}-{}", getpid(), std::random_device()());
}

void SwapFloor::enter(bool has_agent) const {
  if (!on_) return;
  try {
    admin_call(service_, swap::kEnterVerb,
               {{"name", name_},
                {"cap_bytes", cap_bytes_},
                {"has_agent", has_agent},
                {"companions", kCompanions}});
  } catch (const std::exception& error) {
    fmt::print(stderr, "pagelend: the job cannot use kernel swap: {}\n", error.what());
    if (!has_agent) _exit(job::kFailureStatus);
  }
}

Json SwapFloor::figures() const {
  if (!on_) return Json::object();
  const auto answers = admin_call_all({{service_, swap::kReportVerb, {{"name", name_}}}}, 10s);
  return answers[0].result.is_object() ? answers[0].result : Json::object();
}

std::string SwapFloor::account(Json& report, bool has_agent, int wait_status) const {
  Json swap = figures();
  report["way"] = !has_agent ? "swap" : swap.empty() ? "agent" : "agent+swap";
  if (swap.empty()) {
    if (!on_) warn_of_unpaged_memory(report);
    return {};
  }
  std::string failure = swap["error"];
  const Json escaped = swap["escaped"];
  swap.erase("error");
  swap.erase("escaped");
  if (!report.contains("notes")) report["notes"] = Json::array();
  if (has_agent) {
    report["swap"] = swap;
  } else {
    report.update(swap);
  }
  for (const std::string name : escaped) {
    warn(report, name + " left the job's cgroup, and kernel swap did not hold it to the limit");
  }
  if (swap["lost_pages"] != 0) {
    const std::string lost = "its node's disk lost or damaged a page of the swap device";
    const bool hit = WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGBUS;
    if (hit && failure.empty()) failure = lost;
    if (!hit) warn(report, lost + ", and any process that needed it got SIGBUS");
  }
  return failure;
}

}  // namespace pagelend

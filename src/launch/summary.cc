#include "launch/summary.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "admin/job_facts.h"
#include "config/units.h"

namespace pagelend {
namespace {

std::string time_of(const nlohmann::json& microseconds) {
  return format_duration(microseconds.get<int64_t>() * 1us);
}

std::string paging_lines(const nlohmann::json& report) {
  const nlohmann::json& waits = report["wait_us"];
  const uint64_t remote = report["faults"]["remote"];
  const uint64_t disk = report["faults"]["disk"];
  if (remote + disk == 0) return {};
  const uint64_t parts = report.value("/lines/fetched"_json_pointer, uint64_t{0});
  std::string lines = fmt::format(
      "pagelend: {} pages{} came from other nodes and {} from disk, in a run of {:.1f} s.\n"
      "pagelend: Threads waited {} in all: median {}, p99 {}, longest {}.\n",
      remote - parts, parts > 0 ? fmt::format(" and {} lines", parts) : "", disk,
      report["wall_s"].get<double>(), time_of(waits["total"]), time_of(waits["p50"]),
      time_of(waits["p99"]), time_of(waits["max"]));
  const uint64_t touched = report["peak_touched_bytes"];
  const uint64_t resident = report["peak_resident_bytes"];
  if (touched > resident) {
    const uint64_t first_reads = report["first_reads"];
    lines += fmt::format(
        "pagelend: It had {} of the {} that it used. With all of it, {}% of those "
        "pages would not have been fetched.\n",
        format_size(resident), format_size(touched),
        100 * (remote + disk - std::min(first_reads, remote + disk)) / (remote + disk));
  }
  return lines;
}

}  // namespace

std::string summary_of_job(const nlohmann::json& report) {
  std::string summary = paging_lines(report);
  for (const nlohmann::json& note : report["notes"]) {
    summary += fmt::format("pagelend: Note: {}.\n", printable(note));
  }
  for (const nlohmann::json& sentence : report.value("advice", nlohmann::json::array())) {
    summary += fmt::format("pagelend: {}.\n", printable(sentence));
  }
  return summary;
}

}  // namespace pagelend

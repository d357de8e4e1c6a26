#include "launch/summary.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "admin/job_facts.h"
#include "os/units.h"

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
  return fmt::format(
      "pagelend: {} pages{} came from other nodes and {} from disk, in a run of {:.1f} s.\n"
      "pagelend: Threads waited {} in all: median {}, p99 {}, longest {}.\n"
      "pagelend: It had {} on its node, and used {}{}.\n",
      remote - parts, parts > 0 ? fmt::format(" and {} lines", parts) : "", disk,
      report["wall_s"].get<double>(), time_of(waits["total"]), time_of(waits["p50"]),
      time_of(waits["p99"]), time_of(waits["max"]), format_size(report["peak_resident_bytes"]),
      format_size(report["peak_touched_bytes"]),
      report.contains("lost_s")
          ? fmt::format(". It lost about {:.1f} s", report["lost_s"].get<double>())
          : "");
}

// From a minute on, it is written as Slurm's --time is.
std::string clock_text(double seconds) {
  if (seconds < 60) return fmt::format("{:.1f} s", seconds);
  const auto whole = static_cast<uint64_t>(std::min(seconds, 1e15));
  return fmt::format("{}:{:02}:{:02}", whole / 3600, whole / 60 % 60, whole % 60);
}

std::string curve_lines(const nlohmann::json& curve) {
  constexpr double kLongestBar = 40;
  if (curve.empty()) return {};
  std::string lines = "\nLOCAL MEMORY  EXPECTED TIME\n";
  const double longest = std::max(curve.at(0).at("wall_s").get<double>(), 1e-3);
  for (const nlohmann::json& point : curve) {
    const double wall = point.at("wall_s");
    const auto bar =
        static_cast<size_t>(std::clamp(wall / longest * kLongestBar, 1.0, kLongestBar));
    lines += fmt::format("{:>12} {:>14}  {}\n", format_size(point.at("memory_bytes")),
                         clock_text(wall), std::string(bar, '#'));
  }
  return lines + '\n';
}

std::string program_lines(const nlohmann::json& programs) {
  if (programs.size() < 2) return {};
  constexpr auto kRow = "{:<16} {:>10} {:>15}\n";
  std::string lines = fmt::format(kRow, "PROGRAM", "PEAK", "THREADS' WAITS");
  for (const nlohmann::json& program : programs) {
    lines += fmt::format(kRow, printable(program.at("name")), format_size(program.at("peak_bytes")),
                         clock_text(program.at("wait_s")));
  }
  return '\n' + lines;
}

std::string remedy_line(const nlohmann::json& report, std::string_view prefix = {}) {
  const Bound bound = report.value("bound_by", Bound::nothing);
  if (bound == Bound::nothing) return {};
  return fmt::format(
      "{}{}.\n", prefix,
      remedy_for(bound, report.at("peak_touched_bytes"), report.at("peak_resident_bytes")));
}

}  // namespace

std::string explanation_of_job(const nlohmann::json& report) {
  std::string text;
  // A job that ran unpaged has only a note.
  if (report.contains("wall_s") || !report.contains("notes")) {
    text = fmt::format("It ran for {}, and its status was {}.\n", clock_text(report.at("wall_s")),
                       report.at("exit_status").get<int>());
  }
  if (report.contains("error"))
    text += fmt::format("It was ended: {}.\n", printable(report["error"]));
  const auto size = [&](const char* field) { return report.value(field, uint64_t{0}); };
  const std::string programs =
      program_lines(report.value("largest_programs", nlohmann::json::array()));
  const Bound bound = report.value("bound_by", Bound::nothing);
  if (size("peak_touched_bytes") > size("peak_resident_bytes") || bound != Bound::nothing) {
    text += fmt::format("It used {}, and had up to {} on its own node.\n",
                        format_size(size("peak_touched_bytes")),
                        format_size(size("peak_resident_bytes")));
    if (report.contains("lost_s") && bound != Bound::index) {
      text += fmt::format("It borrowed up to {}, and lost about {} to paging.\n",
                          format_size(size("peak_borrowed_bytes")), clock_text(report["lost_s"]));
    }
    text += programs + curve_lines(report.value("forecast", nlohmann::json::array())) +
            remedy_line(report);
  } else if (report.contains("peak_resident_bytes")) {
    text += fmt::format(
        "It fitted in {}. To see what less would cost, run a sample of its input with --memory.\n",
        format_size(size("peak_resident_bytes")));
    text += programs;
  }
  for (const nlohmann::json& note : report.value("notes", nlohmann::json::array()))
    text += fmt::format("Note: {}.\n", printable(note));
  for (const nlohmann::json& sentence : report.value("advice", nlohmann::json::array()))
    text += printable(sentence) + ".\n";
  return text;
}

std::string summary_of_job(const nlohmann::json& report) {
  std::string summary = paging_lines(report) + remedy_line(report, "pagelend: ");
  for (const nlohmann::json& note : report["notes"]) {
    summary += fmt::format("pagelend: Note: {}.\n", printable(note));
  }
  for (const nlohmann::json& sentence : report.value("advice", nlohmann::json::array())) {
    summary += fmt::format("pagelend: {}.\n", printable(sentence));
  }
  return summary;
}

}  // namespace pagelend

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <set>

#include "launch/settings.h"
#include "launch/summary.h"
#include "os/text_file.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;

std::set<fs::path> reports_of(const std::string& name) {
  if (name.find_first_not_of("0123456789_+") != std::string::npos || fs::is_regular_file(name))
    return {name};
  if (name.find_first_of("_+") != std::string::npos) {
    throw std::runtime_error(
        fmt::format("give the job's own id, which 'sacct -X -o JobIDRaw -j {}' prints", name));
  }
  std::set<fs::path> files;
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(reports_folder(), absent)) {
    if (file.filename().native().starts_with(name + '.')) files.insert(file);
  }
  if (!files.empty()) return files;
  throw std::runtime_error(fmt::format(
      "'{}' has no report of job {}. A task leaves one at its end, if it has overflowed",
      reports_folder().native(), name));
}

// Copying a value takes stack for each of its levels.
bool is_shallow(int depth, nlohmann::json::parse_event_t /*event*/, nlohmann::json& /*value*/) {
  constexpr int kDeepest = 32;
  if (depth > kDeepest) throw nlohmann::json::other_error::create(0, "too deep", nullptr);
  return true;
}

void show(const fs::path& file) {
  try {
    fmt::print("{}\n{}", file.native(),
               explanation_of_job(nlohmann::json::parse(read_text_file(file), is_shallow)));
  } catch (const nlohmann::json::exception&) {
    throw std::runtime_error(
        fmt::format("{} is not the report of a job that has ended", file.native()));
  }
}

}  // namespace

void add_report_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "report", "Explain a job's report, with its expected time for other amounts of memory");
  const auto name = std::make_shared<std::string>();
  command.add_option("FILE", *name, "What 'run --report' has written, or a Slurm job's id")
      ->required();
  command.callback([name] { std::ranges::for_each(reports_of(*name), show); });
}

}  // namespace pagelend

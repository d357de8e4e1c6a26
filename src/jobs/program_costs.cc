#include "jobs/program_costs.h"

#include <nlohmann/json.hpp>

namespace pagelend::pager {
namespace {

constexpr size_t kMostPrograms = 16;
/// A shell or a filter has less.
constexpr size_t kLeastPages = (size_t{8} << 20U) / kPageBytes;

}  // namespace

void ProgramCosts::add(std::span<const Sample> processes, size_t most_pages) {
  std::map<std::string_view, size_t> together;
  for (const Sample& process : processes) {
    const size_t sum = together[process.program] += process.pages.now;
    const size_t pages = std::max(process.pages.peak, std::min(sum, most_pages));
    if (pages < kLeastPages && !costs_.contains(process.program)) continue;
    Cost& cost = costs_[process.program];
    cost.peak_pages = std::max(cost.peak_pages, pages);
    cost.waited += process.waited;
  }
  const auto peak = [](const auto& entry) { return entry.second.peak_pages; };
  while (costs_.size() > kMostPrograms) costs_.erase(std::ranges::min_element(costs_, {}, peak));
}

nlohmann::json ProgramCosts::report() const {
  std::multimap<size_t, nlohmann::json, std::greater<>> by_peak;
  for (const auto& [name, cost] : costs_) {
    by_peak.emplace(cost.peak_pages, nlohmann::json{{"name", name},
                                                    {"peak_bytes", cost.peak_pages * kPageBytes},
                                                    {"wait_s", cost.waited / 1.0s}});
  }
  nlohmann::json programs = nlohmann::json::array();
  for (const auto& [peak, program] : by_peak) programs.push_back(program);
  return programs;
}

}  // namespace pagelend::pager

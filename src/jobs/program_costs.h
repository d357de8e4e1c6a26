#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <span>

#include "core/base/tally.h"
#include "core/base/types.h"

namespace pagelend::pager {

/// The memory and the waits of each of a job's programs, so that a user finds the step to resize.
class ProgramCosts {
 public:
  struct Sample {
    std::string program;
    Tally pages;
    /// Since the process's last sample.
    Duration waited{};
  };

  /// These run at the same time. Together they have at most `most_pages`, as they may share some.
  void add(std::span<const Sample> processes, size_t most_pages) {
    std::map<std::string_view, size_t> together;
    for (const auto& [program, own, waited] : processes) {
      const size_t pages = std::max(own.peak, std::min(together[program] += own.now, most_pages));
      if (program.empty() || (pages < kLeastPages && !costs_.contains(program))) continue;
      Cost& cost = costs_[program];
      cost = {std::max(cost.peak_pages, pages), cost.waited + waited};
    }
    const auto peak = [](const auto& entry) { return entry.second.peak_pages; };
    while (costs_.size() > kMostPrograms) costs_.erase(std::ranges::min_element(costs_, {}, peak));
  }

  /// The report's `largest_programs`.
  nlohmann::json report() const {
    nlohmann::json::array_t all;
    for (const auto& [name, cost] : costs_) {
      const size_t bytes = cost.peak_pages * kPageBytes;
      all.push_back({{"name", name}, {"peak_bytes", bytes}, {"wait_s", cost.waited / 1.0s}});
    }
    std::ranges::sort(all, std::greater(), [](const auto& each) { return each["peak_bytes"]; });
    return all;
  }

 private:
  static constexpr size_t kMostPrograms = 16;
  /// A shell or a filter has less.
  static constexpr size_t kLeastPages = (size_t{8} << 20U) / kPageBytes;

  struct Cost {
    size_t peak_pages = 0;
    Duration waited{};
  };
  std::map<std::string, Cost> costs_;
};

}  // namespace pagelend::pager

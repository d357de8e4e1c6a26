#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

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

  /// Takes processes that run at the same time. Together they have at most `most_pages`, since what
  /// they share counts once.
  void add(std::span<const Sample> processes, size_t most_pages);
  /// The report's `largest_programs`.
  nlohmann::json report() const;

 private:
  struct Cost {
    size_t peak_pages = 0;
    Duration waited{};
  };

  std::map<std::string, Cost> costs_;
};

}  // namespace pagelend::pager

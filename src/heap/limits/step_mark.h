#pragma once

#include <cstdint>
#include <sstream>
#include <string>

namespace pagelend::slurm {

/// What the plugin tells the node of a step. It is the name of a memfd that slurmstepd keeps open,
/// so no task can change it, each daemon finds it, and it goes with the step.
struct StepMark {
  static constexpr std::string_view kPrefix = "pagelend-step ";
  /// In place of a size.
  static constexpr const char* kNone = "-";

  /// JOB.STEP, with nothing after the dot for a batch script.
  std::string name;
  /// Its partition has been given to the plugin.
  bool is_paged = false;
  bool is_licensed = false;
  uint64_t job_megabytes = 0;
  /// What the whole job may keep on lenders, and this step's tasks on this node.
  std::string job_borrow = kNone;
  std::string step_borrow = kNone;
  uint32_t tasks = 1;

  std::string text() const {
    std::ostringstream words;
    words << kPrefix << name << ' ' << is_paged << ' ' << is_licensed << ' ' << job_megabytes << ' '
          << job_borrow << ' ' << step_borrow << ' ' << tasks;
    return words.str();
  }
  /// Takes what follows the prefix. A later release may add words.
  bool read(const std::string& text) {
    std::istringstream words(text);
    words >> name >> is_paged >> is_licensed >> job_megabytes >> job_borrow >> step_borrow >> tasks;
    return !words.fail();
  }
};

}  // namespace pagelend::slurm

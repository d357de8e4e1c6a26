#pragma once

#include <filesystem>

#include "admin/job_facts.h"
#include "core/base/types.h"

namespace pagelend {

/// Watches the job that this process has started. The first time that it has mostly waited for
/// pages, it says so on standard error, with what would help.
class WaitAdvice {
 public:
  explicit WaitAdvice(std::filesystem::path run_dir);

  /// For `poll`: negative once nothing is left to say.
  int milliseconds_to_next_look() const;
  /// May block for a fraction of a second.
  void look_if_due();

 private:
  std::filesystem::path run_dir_;
  Time next_look_;
  JobFacts before_;
  bool is_over_;
};

/// Writes to the standard error of a job that is running, if that needs no wait.
void tell_user(const std::string& sentence);

}  // namespace pagelend

#pragma once

#include <map>
#include <string>

#include "core/cache.h"

namespace pagelend {

/// Jobs that a scheduler has announced. Hosted pages leave their memory, which is not offered
/// until they have had time to take it, or have ended.
class ExpectedJobs {
 public:
  static constexpr size_t kMaxJobs = 1024;
  static constexpr Duration kLongestNotice = 1h;

  explicit ExpectedJobs(Cache& cache);

  /// Replaces a notice of the same name. Throws past the limits.
  void add(const std::string& name, size_t pages, Duration within);
  void remove(const std::string& name) { jobs_.erase(name); }
  size_t size() const { return jobs_.size(); }

 private:
  struct Job {
    size_t pages;
    Time until;
  };

  size_t taken() const;
  void tell_epochs();

  Cache& cache_;
  std::map<std::string, Job> jobs_;
  /// What the node's own pages came to when the present notices began.
  size_t own_before_ = 0;
  Timer renew_;
};

}  // namespace pagelend

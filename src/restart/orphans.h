#pragma once

#include <set>
#include <vector>

#include "abi/protocol.h"
#include "core/kept/estate.h"

namespace pagelend::holder {

/// Ends what is left of jobs that have been given up. That is for their keepers to do, but those
/// may have been killed with the daemon, and a process without an agent would then wait for ever.
class Orphans {
 public:
  Orphans() = default;
  explicit Orphans(const kept::Estate& estate);

  /// Takes the descriptors, and returns once all of their memory is dead.
  void end(const std::set<int>& userfaultfds) const;

 private:
  struct Job {
    job::Token token;
    uid_t user;
    std::set<int> userfaultfds;
  };

  std::vector<Job> jobs_;
};

}  // namespace pagelend::holder

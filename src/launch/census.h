#pragma once

#include <sys/types.h>

#include <set>
#include <string>

#include "core/base/types.h"

namespace pagelend {

/// Looks over a job's processes from outside, for what no agent can tell the node.
///
/// In a job with the agent it names each large process that lacks one, on standard error, as soon
/// as it sees it. In a job that swaps it finds the programs that size themselves.
class Census {
 public:
  explicit Census(bool has_agent) : has_agent_(has_agent) {}

  /// Visits the descendants of `root` if that is due. Gives the milliseconds until it is due again.
  int take(pid_t root);
  /// For the report.
  const std::set<std::string>& notes() const { return notes_; }

 private:
  void visit(pid_t process);
  void name_if_escaped(pid_t process);

  bool has_agent_;
  Time due_;
  std::set<std::string> named_;
  std::set<std::string> notes_;
};

}  // namespace pagelend

#pragma once

#include <vector>

#include "agent/protocol.h"
#include "core/kept/estate.h"

namespace pagelend::holder {

/// Ends a job before the kernel lets a writer past the lease of a file that it has paged. Its
/// keeper does so too, but may have been stopped or frozen along with it. No file server is asked.
class WaitingWriters {
 public:
  WaitingWriters() = default;
  /// The descriptors that the records name are this process's own, and stay open.
  explicit WaitingWriters(const kept::Estate& estate);

  static Duration interval();
  /// A writer that nobody has noted is taken to have waited since `last_look`, which is updated.
  /// Gives the time until it is to be called again.
  Duration look(Time& last_look);
  /// For when nobody will look any more. Their keepers must have been given up first.
  void kill_all() const;

 private:
  struct Job {
    int keeper;
    job::Token token;
    bool has_process_without_agent = false;
    /// Their connections.
    std::vector<int> agents;
    std::vector<int> leased_files;
  };

  static void end(const Job& job);

  Duration interval_ = interval();
  std::vector<Job> jobs_;
};

}  // namespace pagelend::holder

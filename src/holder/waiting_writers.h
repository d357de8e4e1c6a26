#pragma once

#include <vector>

#include "core/kept/estate.h"

namespace pagelend::holder {

/// Ends a job before the kernel lets a writer past the lease of a file that it has paged. Its
/// keeper does so too, but may have been stopped or frozen along with it. No file server is asked.
class WaitingWriters {
 public:
  WaitingWriters() = default;
  /// The descriptors that the records name are this process's own, and stay open.
  explicit WaitingWriters(const kept::Estate& estate);

  /// Gives the time until it is to be called again.
  Duration look();

 private:
  struct Lease {
    int file;
    /// When a writer that is waiting must be taken to get in soon.
    Time due;
  };
  struct Job {
    int keeper;
    /// Their connections.
    std::vector<int> agents;
    std::vector<Lease> leases;
  };

  static void end(const Job& job);

  Duration interval_{};
  std::vector<Job> jobs_;
};

}  // namespace pagelend::holder

#pragma once

#include "abi/read_client.h"
#include "agent/base/apart.h"
#include "agent/files/seal_check.h"

namespace pagelend::agent {

/// One of the process's lanes to the node's reads::Server, which this thread has while the object
/// lasts. They lie in shared memory, so a read takes no descriptor. Block signals first.
class ReadLane {
 public:
  /// It prefers the lane whose last read has ended there. Inside the program's own `open`, the
  /// agent may take descriptors in the program's table.
  ReadLane(reads::Handle handle, uint64_t offset, reads::Client::Waiter& waiter,
           bool is_in_open = false);
  ReadLane(const ReadLane&) = delete;
  ReadLane& operator=(const ReadLane&) = delete;
  ~ReadLane();

  /// Null while the node is away.
  reads::Client* client();
  /// Shows the file and its seal to the node, and gives the client that the answer comes to.
  reads::Client* show(int fd, const reads::Request& request);
  /// Call it when the client has lost the node. It is then not waited for again until it stirs.
  static void note_loss();
  void ended_at(reads::Handle handle, uint64_t offset);
  SealCheck& seal_check();
  /// As `run_apart`, unless that is needless.
  template <class Work>
  void with_descriptors(const Work& work, int kept = -1) const {
    is_in_open_ ? work() : run_apart(work, kept);
  }

  /// It never waits.
  static void close(reads::Handle handle);
  /// Null until the process or an ancestor by `fork` has had lanes.
  static reads::JobPage* job_page();
  /// For a forked child, before any of its threads has a lane.
  static void forget_parents();

  struct State;

 private:
  State& state_;
  reads::Client::Waiter& waiter_;
  bool is_in_open_;
};

}  // namespace pagelend::agent

#pragma once

#include <filesystem>
#include <map>

#include "ahead/guide.h"
#include "ahead/scout_process.h"
#include "core/memory/memory.h"

namespace pagelend::ahead {

/// What the scouts of one node share. It outlives them.
struct ScoutPool {
  ScoutPool(EventLoop& loop, Memory& memory);

  EventLoop& loop;
  Memory& memory;
  /// It lies beside the running program.
  std::filesystem::path program;
  /// How many more may be started.
  size_t vacancies;
};

/// Overlaps the misses of one process's threads. A thread that stalls often gets a scout, which
/// runs on from the stall to learn which pages come next. Nothing that goes wrong here harms the
/// job: it then merely waits for each page in turn.
class RunAhead {
 public:
  RunAhead(ScoutPool& pool, pid_t process, JobPages& pages, Counters& counters);
  ~RunAhead();

  /// `thread` is its id in the process's own namespace. Calls nothing of `pages`.
  void stalled(pid_t thread, const Stall& stall);

 private:
  class Escort;
  struct Thread {
    /// Since the last review.
    uint32_t stalls = 0;
    bool scout_failed = false;
    std::unique_ptr<Escort> escort;
  };

  void start_scout(pid_t id, Thread& thread);
  void review();

  ScoutPool& pool_;
  pid_t process_;
  JobPages& pages_;
  Counters& counters_;
  std::map<pid_t, Thread> threads_;
  Timer review_;
};

}  // namespace pagelend::ahead

#pragma once

// Further threads that share a batch of evictions with the agent's, while the node asks for them.
// Much of an eviction is waiting for other cores to flush, so one thread cannot fill a link. Only
// the agent's thread hires, dismisses and gives work.

#include "agent/process.h"

namespace pagelend::agent {

/// Later work is shared among up to this many threads, the caller included.
void size_crew(size_t threads);
/// How many that have become.
size_t crew_size();
/// Returns when the further threads have gone. They have the identity that their hirer had.
void dismiss_crew();
/// For a thread of the program that has announced a filter, which may forbid a dismissal's calls.
void await_crews_end();

/// Calls `work` with each number below `parts`, on any thread, and returns when all are done.
void share_work(size_t parts, void (*work)(const void* context, size_t part), const void* context);
template <class Work>
void share_work(size_t parts, const Work& work) {
  share_work(
      parts, [](const void* same, size_t part) { (*static_cast<const Work*>(same))(part); }, &work);
}

/// For the program's threads: gives what `count_threads` does, less the crew.
template <class Count>
long without_crew(Count count_threads) {
  for (;; sys(SYS_sched_yield)) {
    const uint32_t changes = process->crew.changes;
    const long others = count_threads() - process->crew.hired;
    if (changes % 2 == 0 && changes == process->crew.changes) return others;
  }
}

}  // namespace pagelend::agent

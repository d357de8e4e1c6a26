#pragma once

// The addresses that lines take in a process. They were free when the agent mapped them, but the
// program may count on their staying so.

#include "agent/lines/line_calls.h"

namespace pagelend::agent {

/// For the agent's thread. False if something is there, or if the program is about to use the
/// range.
bool map_for_lines(Range range, int protection);
bool is_for_lines(Range range);
/// Call it while the agent's thread maps nothing, and no thread can be inside a stub.
void unmap_all_for_lines();

/// While it exists, nothing is mapped for lines in the range.
class KeptFree {
 public:
  explicit KeptFree(Range range);
  KeptFree(const KeptFree&) = delete;
  KeptFree& operator=(const KeptFree&) = delete;
  ~KeptFree();

 private:
  AtomicRange* place_ = nullptr;
};

/// Whether /proc shows what the next one needs.
bool can_watch_threads();
/// Waits until each thread has been outside the stubs. It ends the job if one stays for seconds,
/// since its fault may be waiting for the caller. Only one thread at a time may call it.
void wait_until_stubs_are_left();

void count_new_daemon();
/// Unmaps the stubs that are at least `age` daemons old. False if a thread may be inside any stub.
/// A thread's time on a core only suggests that it has left, so let their patches be long gone.
/// The agent's thread calls it, and never during a call of `wait_until_stubs_are_left`.
bool retire_stubs(uint32_t age);

}  // namespace pagelend::agent

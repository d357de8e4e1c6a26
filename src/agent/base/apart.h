#pragma once

// A thread may count on getting the lowest free descriptor, or on a number's being free, while the
// others only manage memory. So their hooks open nothing in the program's table. Nor do they copy
// that, which would keep open what another thread closes.

#include <optional>

#include "agent/process.h"

namespace pagelend::agent {

/// False if the C library knows that the program has never had a second thread.
bool may_have_threads();
/// Whether that is so in an attached process.
bool has_other_threads();
/// The living ones, with the agent's. Zero without /proc. It takes no descriptor.
int count_threads();
/// False if no other thread of the program can have the caller's table of descriptors.
bool may_share_descriptors();

/// The Session that `try_apart` needs, if the thread lacks it. Take it before any lock that the
/// holder of a Session may wait for.
class ErrandsSession {
 public:
  ErrandsSession();

 private:
  std::optional<Session> own_;
};

/// Runs `work`, on a thread with a table of its own if the program has others. Of the program's
/// descriptors it may use `kept` and the passage. The caller may have a Session, but must not be
/// between evictions. False if no such thread can be had. Under the program's own seccomp filter,
/// only a caller that names its Session gets one.
bool try_apart(const Session* session, void (*work)(const void*), const void* argument, int kept);
template <class Work>
bool try_apart(const Work& work, int kept = -1, const Session* session = nullptr) {
  const auto call = [](const void* same) { (*static_cast<const Work*>(same))(); };
  return try_apart(session, call, &work, kept);
}
/// The same, but that ends the job.
template <class Work>
void run_apart(const Work& work, int kept = -1, const Session* session = nullptr) {
  if (!try_apart(work, kept, session))
    give_up("it has several threads, and none can be started for the agent's files; see ulimit -u");
}
template <class Work>
void run_apart(const Session& session, const Work& work, int kept = -1) {
  run_apart(work, kept, &session);
}

/// For the agent's thread: starts that thread, if one is wanted.
void start_errand();

}  // namespace pagelend::agent

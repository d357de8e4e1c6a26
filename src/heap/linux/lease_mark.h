#pragma once

// A job that has ever had a leased file is no success until its node has said so. `pagelend run`
// must know that even if the daemon stalls with messages unsent. So it is noted on the socket of
// the job's ParkedFiles, which both have open, and which raises no signal.

#include <fcntl.h>

#include <csignal>

namespace pagelend::pager {

inline void mark_as_leasing(int parked_files) { fcntl(parked_files, F_SETSIG, SIGURG); }
/// It is true too of a job without such a socket.
inline bool is_marked_as_leasing(int parked_files) { return fcntl(parked_files, F_GETSIG) != 0; }

}  // namespace pagelend::pager

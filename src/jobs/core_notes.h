#pragma once

// What a job's report says of its cores. src/agent/hooks/core_limit.h has the reason.

#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace pagelend::pager {

/// `pagelend run` also prints these two.
inline constexpr const char* kNoCore =
    "a process crashed and left no core, since one would lack the pages that are not in memory; "
    "for a whole core, use pagelend run --swap";
inline constexpr const char* kIncompleteCore =
    "a core file of this job is incomplete: its limit was changed behind the C library's back, so "
    "it has zeros for pages that were not in memory; for a whole core, use pagelend run --swap";
/// Before Linux 6.15, nothing tells how a reaped process has ended. `pagelend run` takes this note
/// out, and goes by the command's status.
inline constexpr const char* kUnseenEnd = "a process that could leave no core has ended";

inline bool dumps_core(int signal) {
  constexpr std::array kSignals{SIGQUIT, SIGILL,  SIGTRAP, SIGABRT, SIGBUS,
                                SIGFPE,  SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS};
  return std::ranges::count(kSignals, signal) > 0;
}

inline bool has_crashed_without_core(int wait_status) {
  return WIFSIGNALED(wait_status) && dumps_core(WTERMSIG(wait_status)) && !WCOREDUMP(wait_status);
}

}  // namespace pagelend::pager

#pragma once

namespace pagelend {

/// A command that died of a signal makes us die of the same, without a core file of our own.
void die_of(int signal);

/// Unblocks all signals, once the job's status is known. Whoever signals every process of a job may
/// reach us last, and must not change that. So a signal only cuts short our wait for the report.
void keep_status_through_signals(int wait_status);
/// If a signal ends us while there is one, we say so.
void count_unfinished_cores(int change);

}  // namespace pagelend

#pragma once

namespace pagelend {

/// A command that died of a signal makes us die of the same, without a core file of our own.
void die_of(int signal);

/// Unblocks all signals, once the job's status is known. Whoever signals every process of a job may
/// reach us last, and must not change that. So a signal only cuts short our wait for the report.
void keep_status_through_signals(int wait_status);
/// Such a signal has come a while ago. It interrupts a wait, and we end a little later.
bool is_wait_cut_short();

}  // namespace pagelend

#pragma once

// What the plugin tells `pagelend run`, in a task's environment.

#include <array>

namespace pagelend::slurm {

/// Before Slurm 23.11 the plugin can replace a task's first word, but cannot add any. So it puts
/// `slurm-task` there, and the word that it has replaced in this variable.
inline constexpr const char* kCommandVariable = "PAGELEND_SLURM_COMMAND";

/// The task's own job, its step unless it is a batch script, and how often that job has been
/// restarted. Slurm's own variables may be another component's, or the submitting job's.
inline constexpr const char* kJobVariable = "PAGELEND_SLURM_JOB";
inline constexpr const char* kStepVariable = "PAGELEND_SLURM_STEP";
inline constexpr const char* kRestartsVariable = "PAGELEND_SLURM_RESTARTS";
/// The numbers from here on stand for the batch script and Slurm's other own steps.
inline constexpr unsigned kFirstSpecialStep = 0xfffffff0;
/// The step that only holds a job's cgroups, with PrologFlags=contain.
inline constexpr unsigned kExternStep = 0xfffffffc;

/// The job has asked for memory for each CPU, and may have got it for each node. The submit filter
/// sets it for a script, and the plugin for the command of `salloc`.
inline constexpr const char* kPerCpuVariable = "PAGELEND_SLURM_PER_CPU";
/// What the task's whole job has on this node, in megabytes.
inline constexpr const char* kMemoryVariable = "PAGELEND_SLURM_MEMORY";
/// The size that this job may keep on lenders, if it has a limit.
inline constexpr const char* kBorrowVariable = "PAGELEND_SLURM_BORROW";
/// The job's id and a colon. Then follows that size, if the submit filter has granted it.
inline constexpr const char* kGrantVariable = "PAGELEND_SLURM_GRANT";

/// The settings of plugstack.conf come as variables with this prefix. A job's own have PAGELEND_.
inline constexpr const char* kSettingPrefix = "PAGELEND_SLURM_";
inline constexpr std::array kSettings{"BORROW",  "LINES",   "SCOUTS",  "IMAGES",
                                      "IMPORTS", "REQUEUE", "REPORTS", "ENDED_STATUS"};

}  // namespace pagelend::slurm

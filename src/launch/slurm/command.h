#pragma once

namespace pagelend::slurm {

/// The plugin can replace a task's first word, but cannot add any. So it puts `slurm-task` there,
/// and the word that it has replaced in this variable.
inline constexpr const char* kCommandVariable = "PAGELEND_SLURM_COMMAND";

}  // namespace pagelend::slurm

#pragma once

#include <sys/types.h>

#include <optional>

#include "core/kept/format.h"
#include "heap/limits/step_mark.h"

namespace pagelend::pager {

/// The step that the process descends from, or else one of the job in whose cgroup it is, as
/// Slurm's plugin has marked it. Only root finds one.
std::optional<slurm::StepMark> step_around(pid_t process);

/// Those of a job in that step, which has itself asked for `asked`.
kept::Terms terms_in(const slurm::StepMark& step, const kept::Terms& asked);

}  // namespace pagelend::pager

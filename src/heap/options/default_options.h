#pragma once

#include "heap/options/job_options.h"

namespace pagelend {

/// The shipped list of builds, and then what holds for every other program.
OptionRules default_rules();

}  // namespace pagelend

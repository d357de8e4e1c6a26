#pragma once

#include "config/job_options.h"

namespace pagelend {

/// The shipped list of programs, and then what holds for every other.
OptionRules default_rules();

}  // namespace pagelend

#pragma once

#include "config/job_options.h"

namespace pagelend {

/// The shipped list of programs, and then what holds for every other.
OptionRules default_rules();

/// Whether this is the path of a library that ordinary builds of the listed programs have.
bool is_usual_library(const std::string& path);

}  // namespace pagelend

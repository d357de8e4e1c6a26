#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace pagelend {

/// A job's report in a few lines, for people. Empty if the job never waited and there are no notes.
std::string summary_of_job(const nlohmann::json& report);

}  // namespace pagelend

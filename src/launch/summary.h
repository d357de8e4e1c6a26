#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace pagelend {

/// A job's report in a few lines, for people. Empty if the job never waited and there are no notes.
std::string summary_of_job(const nlohmann::json& report);

/// The longer text of `pagelend report`. Throws nlohmann::json::exception if it is no report.
std::string explanation_of_job(const nlohmann::json& report);

}  // namespace pagelend

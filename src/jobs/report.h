#pragma once

#include <nlohmann/json_fwd.hpp>

#include "jobs/job_parts.h"

namespace pagelend::pager {

/// The node's part of a job's report, as docs/reference/report.md describes it.
nlohmann::json report_of(const JobParts& job, const kept::History::Peaks& peaks);

}  // namespace pagelend::pager

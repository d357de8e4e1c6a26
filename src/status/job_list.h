#pragma once

#include "admin/protocol.h"

namespace pagelend {

/// The running jobs in a cluster's status, each with its `node`, `user` and `waiting_share`. With
/// `names_users` it may block on the site's directory of users. Without, users are numbers.
Json job_list(const Json& status, bool names_users = true);

/// The same for people.
std::string job_list_text(const Json& status, bool names_users = true);

/// The few that lose most of their time now, if any do. It never blocks.
std::string slowest_jobs_text(const Json& status);

}  // namespace pagelend

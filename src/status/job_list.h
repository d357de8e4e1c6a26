#pragma once

#include "admin/protocol.h"

namespace pagelend {

/// The running jobs in a cluster's status, each with its `node`, `user` and `waiting_share`. It may
/// block on the site's directory of users.
Json job_list(const Json& status);

/// The same for people.
std::string job_list_text(const Json& status);

}  // namespace pagelend

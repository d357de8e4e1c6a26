#pragma once

namespace pagelend::agent {

/// Whether descriptor 2 may hold some program's result: it is no device, and one of this user's
/// processes above this one has another. What a queue has opened for a script does not.
bool has_redirected_errors();

}  // namespace pagelend::agent

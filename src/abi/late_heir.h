#pragma once

namespace pagelend::job {

/// A job with this note gets no more scouts. The next daemon inherits it with the others.
inline constexpr const char* kLateHeirNote =
    "scouts are off, since a process that had children has begun to inherit orphans";

}  // namespace pagelend::job

#pragma once

namespace pagelend {

/// Takes the program's and its libraries' read-only pages out of this process. Those that are still
/// in use return from the kernel's cache; those that only start-up needed, which are most, do not.
void release_startup_code();

}  // namespace pagelend

#pragma once

namespace pagelend {

/// The name of a daemon's threads that use its users' files, and change nothing that the node
/// stores. A file server can keep one alive after the daemon's death, so nobody waits for them.
inline constexpr const char* kUsersFilesThread = "pagelend-files";

/// The process of holder::Holder.
inline constexpr const char* kHolderName = "page-holder";
/// That of pager::OpenGate.
inline constexpr const char* kOpenGateName = "page-gate";

}  // namespace pagelend

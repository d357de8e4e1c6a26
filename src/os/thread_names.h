#pragma once

namespace pagelend {

/// The name of a daemon's threads that use its users' files, and change nothing that the node
/// stores. A file server can keep one alive after the daemon's death, so nobody waits for them.
inline constexpr const char* kUsersFilesThread = "pagelend-files";
/// The start of the name of those that make a pager::MappingLock's calls. A job can keep one alive,
/// and then only its own process waits for that.
inline constexpr const char* kCallingThread = "page-c-";

/// The process of holder::Holder.
inline constexpr const char* kHolderName = "page-holder";
/// The one of holder::start_courier.
inline constexpr const char* kCourierName = "page-courier";

}  // namespace pagelend

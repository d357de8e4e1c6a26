#pragma once

// The names by which a job's processes and those who accompany them find each other.

#include <cstddef>
#include <string_view>

namespace pagelend {

/// The environment variable that holds the node's run_dir in every process of a job. A local
/// cluster knows by it which processes are on which node.
inline constexpr const char* kRunDirVariable = "PAGELEND_RUN_DIR";

/// The keeper's child that lasts as long as the command.
inline constexpr const char* kRelayName = "page-relay";

/// It holds the id of a process that has been named as unpaged, so that nobody names it again.
inline constexpr const char* kNamedVariable = "PAGELEND_UNPAGED";

/// How an entry of LD_PRELOAD starts that loads the agent through a passage.
inline constexpr std::string_view kPassagePrefix = "/proc/self/fd/";

/// The files and folders that have been named as the job's indexes, without links, between colons.
inline constexpr const char* kIndexesVariable = "PAGELEND_INDEXES";
inline constexpr size_t kMaxIndexesBytes = 16384;

}  // namespace pagelend

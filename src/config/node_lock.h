#pragma once

#include <filesystem>
#include <optional>

#include "os/fd.h"

namespace pagelend {

inline constexpr const char* kLockFile = "node.lock";
/// A running node makes these again, with their folder, if that has been removed.
inline constexpr const char* kLastCommitsFile = "last-commits";
inline constexpr const char* kWitnessedFile = "witnessed";
inline constexpr const char* kPledgesFile = "witnessed-strictly";

/// Creates a node's folder if need be, and keeps other daemons out of it for as long as the result
/// is open in this process. Throws if another daemon has it, or it has some other use. Waits
/// for one that has died.
Fd claim_folder(const std::filesystem::path& folder, mode_t mode);

/// The process that has claimed the folder, if there is one and the caller may know. Never call it
/// in that process: closing any descriptor of the lock file would end the claim.
std::optional<pid_t> claimant_of(const std::filesystem::path& folder);

}  // namespace pagelend

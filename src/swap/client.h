#pragma once

#include <filesystem>

namespace pagelend::swap {

/// Whether the node at `run_dir` has a swap service. It does not wait.
bool is_on(const std::filesystem::path& run_dir);

/// Returns once the kernel has let go of the device. Unless `force` is set, which ends them, it
/// refuses while jobs run. Throws.
void turn_off(const std::filesystem::path& run_dir, bool force);

}  // namespace pagelend::swap

#pragma once

#include <filesystem>
#include <functional>

#include "core/base/timers.h"

namespace pagelend::swap {

/// Turns swap on for the node at `run_dir`, calls `ready`, and looks after jobs until it is told to
/// stop, by kOffVerb, SIGTERM or SIGINT. It then ends them, and turns swap off. `device_bytes` is
/// zero for the default. Call it before any thread starts. Throws if it cannot start, or the device
/// has failed.
void run_service(const std::filesystem::path& run_dir, uint64_t device_bytes,
                 const std::function<void(Timers&)>& ready);

}  // namespace pagelend::swap

#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "os/cgroup_settings.h"
#include "os/fd.h"
#include "os/machine_memory.h"

namespace pagelend::swap {

// A cgroup can vanish at any time, so none of these throws.

MemoryCgroup cgroup_of(pid_t process);
/// The number after `key` in a table such as memory.stat, or zero.
uint64_t read_entry(const std::filesystem::path& file, std::string_view key);
bool lies_within(const std::filesystem::path& cgroup, const std::filesystem::path& outer);

/// `process` is a pidfd.
bool has_exited(const Fd& process);

}  // namespace pagelend::swap

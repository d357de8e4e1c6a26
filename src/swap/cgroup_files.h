#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "config/machine_memory.h"
#include "os/fd.h"

namespace pagelend::swap {

// A cgroup can vanish at any time, so none of these throws.

MemoryCgroup cgroup_of(pid_t process);
/// The file's first word, or empty.
std::string read_word(const std::filesystem::path& file);
/// The number after `key` in a table such as memory.stat, or zero.
uint64_t read_entry(const std::filesystem::path& file, std::string_view key);
/// Sets errno if it fails.
bool write_word(const std::filesystem::path& file, std::string_view word);
/// Those of the cgroups below it too.
std::vector<pid_t> processes_within(const std::filesystem::path& cgroup);
std::vector<std::filesystem::path> folders_in(const std::filesystem::path& folder);
bool lies_within(const std::filesystem::path& cgroup, const std::filesystem::path& outer);
/// Its memory limit, but for a share that we have set there.
uint64_t owners_limit(const MemoryCgroup& cgroup);

/// It may leave a process out while another exits.
std::vector<pid_t> descendants_of(pid_t process);
/// `process` is a pidfd.
bool has_exited(const Fd& process);

}  // namespace pagelend::swap

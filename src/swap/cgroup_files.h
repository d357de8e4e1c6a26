#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "config/machine_memory.h"

namespace pagelend::swap {

// A cgroup can vanish at any time, so none of these throws.

MemoryCgroup cgroup_of(pid_t process);
/// The file's first word, or empty.
std::string read_word(const std::filesystem::path& file);
/// The number after `key` in a table such as memory.stat, or zero.
uint64_t read_entry(const std::filesystem::path& file, std::string_view key);
/// Sets errno if it fails.
bool write_word(const std::filesystem::path& file, std::string_view word);
std::vector<pid_t> processes_in(const std::filesystem::path& cgroup);
std::vector<std::filesystem::path> folders_in(const std::filesystem::path& folder);
bool lies_within(const std::filesystem::path& cgroup, const std::filesystem::path& outer);

}  // namespace pagelend::swap

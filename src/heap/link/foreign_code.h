#pragma once

// Searches the code that a process has loaded for system calls which pass no hook. All of it may
// block, and belongs in the blocking pool.

#include <vector>

#include "heap/link/system_calls.h"
#include "heap/linux/proc_maps.h"
#include "os/process_handle.h"

namespace pagelend::pager {

Fd open_memory(const ProcessHandle& process);
/// False unless it gets all of the bytes.
bool read_code(const Fd& memory, uint64_t address, std::span<uint8_t> bytes);

bool is_c_library(const KernelMapping& code, const std::vector<KernelMapping>& mappings);
/// Whether a file with this path has pagelend's own code.
bool is_agent(const std::string& path);
/// The very file that is mapped there, for reading, or none.
Fd open_mapped_file(const ProcessHandle& process, const KernelMapping& code);

/// Where the process has code from files, but for that whose `calls` are known to do no harm.
std::vector<job::Range> foreign_code(const ProcessHandle& process, lines::Calls calls);
std::vector<job::Range> foreign_code(const std::vector<KernelMapping>& mappings,
                                     lines::Calls calls);
size_t bytes_of(std::span<const job::Range> codes);
/// False if that code may make such system calls, or is too large to search.
bool lacks_calls(const ProcessHandle& process, std::span<const job::Range> codes,
                 lines::Calls calls);
/// The same, but the code is read from its files and so does not become resident.
/// It misses what the process has changed in it, and leaves out the data among it.
bool files_lack_calls(const ProcessHandle& process, std::span<const job::Range> codes,
                      lines::Calls calls);
/// False if some code that the process has loaded may make such system calls by itself.
bool calls_only_through_agent(const ProcessHandle& process, lines::Calls calls);

}  // namespace pagelend::pager

#pragma once

#include <sys/types.h>

#include <istream>
#include <string>
#include <vector>

#include "heap/linux/userfault.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// One entry of /proc/PID/maps or /proc/PID/smaps.
struct KernelMapping {
  /// Its device, as /proc spells it, and its inode.
  using File = std::pair<std::string, uint64_t>;

  Range range;
  File file;
  uint64_t offset = 0;
  bool readable = false;
  bool writable = false;
  bool executable = false;
  bool shared = false;
  bool anonymous = false;
  std::string name;
  /// These are in smaps only.
  size_t resident_bytes = 0;
  std::string flags;

  /// A two-letter code of the line VmFlags.
  bool has_flag(std::string_view code) const { return flags.find(code) != std::string::npos; }
  /// The agent marks the anonymous memory that may be paged with MAP_NORESERVE.
  bool is_agents() const { return anonymous && has_flag("nr") && !has_flag("gd"); }
};

std::vector<KernelMapping> parse_mappings(std::istream& text);

/// `file` is "maps" or "smaps". Empty if the process has gone.
std::vector<KernelMapping> read_mappings(pid_t pid, std::string_view file);
/// All of them, or none if it is not alive or not its user's.
std::vector<KernelMapping> read_mappings(const ProcessHandle& process, std::string_view file);

/// Whether any process but `process` has memory at `address` and maps the memfd with this inode.
bool does_another_map(const ProcessHandle& process, uintptr_t address, uint64_t inode);

/// What the kernel counts for a process, in bytes. All zero unless it is alive.
struct ProcessSize {
  size_t resident = 0;
  size_t page_tables = 0;
  /// The part of `resident` that no file backs.
  size_t anonymous = 0;
  /// Its private writable mappings and its stack, resident or not.
  size_t writable = 0;
  size_t threads = 0;
};
ProcessSize size_of(const ProcessHandle& process);
size_t locked_bytes(pid_t thread);

/// The mapping at the address, by an open "maps" file. It is empty unless it is readable. Gives
/// nothing before Linux 6.11.
std::optional<Range> readable_mapping_at(const Fd& maps, uintptr_t address);

Fd open_pagemap(const ProcessHandle& process);
/// The addresses of the first half pages in the range that are in memory or swapped out.
std::vector<uintptr_t> populated_halves(const Fd& pagemap, Range range, size_t most);

}  // namespace pagelend::pager

#pragma once

#include <sys/types.h>

#include <istream>
#include <string>
#include <vector>

#include "os/processes.h"
#include "pager/linux/userfault.h"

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
  /// Anonymous or swapped out.
  size_t own_bytes = 0;
  unsigned long protection_key = 0;
  std::string flags;

  /// A two-letter code of the line VmFlags.
  bool has_flag(std::string_view code) const { return flags.find(code) != std::string::npos; }
  /// The agent marks the anonymous memory that may be paged with MAP_NORESERVE.
  bool is_agents() const { return anonymous && has_flag("nr") && !has_flag("gd"); }
};

std::vector<KernelMapping> parse_mappings(std::istream& text);

/// `file` is "maps" or "smaps". Empty if the process has gone.
std::vector<KernelMapping> read_mappings(pid_t pid, std::string_view file);

/// What the kernel counts for a process, in bytes. All zero if it has gone.
struct ProcessSize {
  size_t resident = 0;
  size_t page_tables = 0;
  /// The part of `resident` that no file backs.
  size_t anonymous = 0;
  /// Its private writable mappings and its stack, resident or not.
  size_t writable = 0;
};
ProcessSize size_of(pid_t pid);
/// One whose files in /proc show the process's memory.
pid_t live_thread_of(pid_t pid);
size_t locked_bytes(pid_t pid);

/// The addresses of the first half pages in the range that are in memory or swapped out.
std::vector<uintptr_t> populated_halves(pid_t pid, Range range, size_t most);

}  // namespace pagelend::pager

#pragma once

#include <map>

#include "heap/linux/proc_maps.h"
#include "heap/options/code_file.h"

namespace pagelend::pager {

/// Tells which of the files that one process has mapped as code have listed digests. It reads those
/// very files, whatever their paths lead to now. So it belongs in the blocking pool, where one
/// thread at a time may use it.
class ListedCode {
 public:
  ListedCode(ProcessHandle process, std::vector<std::string> digests)
      : process_(std::move(process)), digests_(std::move(digests)) {}

  bool has(const KernelMapping& code);
  /// The paths of the files that keep the process from being a listed build, however they came: by
  /// the linker, by a preload, as an auditor or by dlopen. Any of them may read the others' code.
  std::vector<std::string> unlisted(const std::vector<KernelMapping>& mappings);
  /// Whether a file was not listed for want of its digest.
  bool has_failed_to_read() const { return has_failed_to_read_; }

 private:
  ProcessHandle process_;
  std::vector<std::string> digests_;
  /// No inode recurs, since a process that has unloaded a library gets no more lines.
  std::map<KernelMapping::File, bool> is_listed_;
  std::map<KernelMapping::File, CodeFile> files_;
  bool has_failed_to_read_ = false;
};

}  // namespace pagelend::pager

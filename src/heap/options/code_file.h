#pragma once

// Which files make up a build of a program, for the node and for `pagelend allow-lines` alike.
// All of this reads files, so the node does it in the blocking pool.

#include <string>
#include <vector>

#include "os/fd.h"

namespace pagelend::pager {

/// An executable or a library.
struct CodeFile {
  /// `path` has no links in it.
  CodeFile(std::string path, const Fd& file);

  std::string path;
  bool is_elf = false;
  /// Root owns it, and it lies in one of the system's folders for libraries.
  bool is_systems = false;
  /// The name by which others ask the loader for it, and those that it asks for.
  std::string library_name;
  std::vector<std::string> needed;
};

/// A build is known by the digests of all its files, but for the system's libraries that another of
/// them asks for. Those change with each update of the system. Nothing asks for a preload.
bool needs_digest(const CodeFile& file, const std::vector<CodeFile>& build);

/// As sha256sum prints it. It is empty if the file cannot be read, or is too large for a program.
std::string digest_of(const Fd& file);

}  // namespace pagelend::pager

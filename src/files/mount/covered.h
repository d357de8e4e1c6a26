#pragma once

#include <sys/types.h>

#include <set>
#include <string>

namespace pagelend::mount {

/// Whether any process has something mounted on or below that path from the top of a mount of ours.
bool is_covered(std::string_view path);

/// The paths from the top of a mount of ours that any process has bound elsewhere, or had as they
/// lost their names.
class BoundPaths {
 public:
  BoundPaths();
  bool has(std::string_view path) const;

 private:
  std::set<std::string> roots_;
};

/// Whether this process's mount table has the mount.
bool is_mounted(dev_t device);

}  // namespace pagelend::mount

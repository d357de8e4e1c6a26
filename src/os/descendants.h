#pragma once

#include <algorithm>
#include <iterator>

#include "os/processes.h"

namespace pagelend {

/// Parents come before their children. It may leave a process out while another exits.
inline std::vector<pid_t> descendants_of(pid_t process) {
  std::vector<pid_t> all = listed_children_of(process);
  for (size_t next = 0; next < all.size(); ++next) {
    std::ranges::copy(listed_children_of(all[next]), std::back_inserter(all));
  }
  return all;
}

}  // namespace pagelend

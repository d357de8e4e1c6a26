#pragma once

#include <sys/resource.h>

#include <cstddef>

namespace pagelend {

/// Lets this process open as many descriptors as it may, and says how many that is.
inline size_t raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace pagelend

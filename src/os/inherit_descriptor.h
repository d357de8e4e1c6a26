#pragma once

#include <fcntl.h>

#include "core/kept/estate.h"
#include "os/fd.h"

namespace pagelend {

/// Gives a copy of one that the record names, or an empty one for a negative number. Throws
/// std::runtime_error.
inline Fd inherit_descriptor(const kept::Estate::Node& record, int32_t earlier) {
  if (earlier < 0) return {};
  return Fd(must(fcntl(record.estate().descriptor(earlier), F_DUPFD_CLOEXEC, 0),
                 "the node has no descriptor left"));
}

}  // namespace pagelend

#pragma once

#include <filesystem>
#include <vector>

#include "core/base/types.h"

namespace pagelend::sim {

/// One job's use of its pages, which are numbered densely and in their original order.
struct PageTrace {
  /// As bench/sim/page_trace.c records them. A tick stands for a million accesses to memory.
  enum class Kind : uint32_t { read, write, free, tick };
  struct Record {
    Kind kind : 2 = Kind::read;
    PageIndex page : 30 = 0;
  };

  std::vector<Record> records;
  PageIndex pages = 0;
};

/// Reads a `.pages` file, or a `.lis` block trace as released with Megiddo and Modha's paper on ARC
/// (FAST 2003). Throws std::runtime_error.
PageTrace read_trace(const std::filesystem::path& path);

}  // namespace pagelend::sim

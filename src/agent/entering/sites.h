#pragma once

#include <link.h>

#include "agent/filter/raw_calls.h"

namespace pagelend::agent {

struct Sites {
  /// What could not be led to the hooks.
  RawCalls missed;
  /// The segments that hold them.
  Range code{UINTPTR_MAX, 0};
  bool has_mmap = false;
  /// Every C library does so as it starts.
  bool sets_thread_id = false;
  bool is_go = false;
  bool enters_namespaces = false;
};

/// Leads the `syscall` instructions of an object to `site_call`, which passes all calls on until
/// `open_sites`. `path` is its file. Gives why it cannot, or null.
const char* divert_sites(const dl_phdr_info& object, const char* path, Sites& sites);

}  // namespace pagelend::agent

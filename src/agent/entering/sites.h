#pragma once

#include <link.h>

#include "agent/filter/raw_calls.h"

namespace pagelend::agent {

struct Sites {
  /// What could not be led to the hooks.
  RawCalls missed;
  /// What may be data has been left alone, and would make any call that it is asked for.
  bool may_miss_any_call = false;
  /// Or it would map memory or start children. With all such calls raw, threads can hang.
  bool doubts_c_library = false;
  /// The segments that hold them.
  Range code{UINTPTR_MAX, 0};
  Range stubs;
  bool has_mmap = false;
  /// Every C library does so as it starts.
  bool sets_thread_id = false;
  bool is_go = false;
  bool enters_namespaces = false;
};

/// Leads the `syscall` instructions of an object to `site_call`, which passes all calls on until
/// `open_sites`. Only what is surely an instruction is changed. `path` is its file. Gives why it
/// cannot, or null.
const char* divert_sites(const dl_phdr_info& object, const char* path, Sites& sites);

/// The address of the `syscall` whose stub has called `site_call`.
uintptr_t system_call_of_stub(uintptr_t return_address);

}  // namespace pagelend::agent

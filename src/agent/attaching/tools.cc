#include "agent/attaching/tools.h"

#include <fcntl.h>

#include <charconv>
#include <string_view>

#include "agent/base/system.h"
#include "agent/hooks/libc.h"

// The linker's names for the start of this library and the end of its code.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" __attribute__((visibility("hidden"))) const char __ehdr_start[], _etext[];

// AddressSanitizer refuses to start behind a preloaded library, which might replace malloc. The
// agent does not. NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" __attribute__((visibility("default"))) const char* __asan_default_options() {
  return "verify_asan_link_order=0";
}

namespace pagelend::agent {

// The file ends with the address from which the kernel saw this very read being made.
bool is_emulated() {
  const long file = sys(SYS_open, "/proc/thread-self/syscall", O_RDONLY | O_CLOEXEC);
  if (failed(file)) return false;
  char text[256];
  const long bytes = sys(SYS_read, file, text, sizeof text);
  sys(SYS_close, file);
  const size_t start = std::string_view(text, std::max(bytes, 0L)).rfind('x');
  if (start == std::string_view::npos) return false;
  uintptr_t caller = 0;
  std::from_chars(text + start + 1, text + bytes, caller, 16);
  return !Range{reinterpret_cast<uintptr_t>(__ehdr_start), reinterpret_cast<uintptr_t>(_etext)}
              .contains(caller);
}

// A program that has its sanitizer linked in exports only what replaces libc's functions. No
// mere allocator has a reason to replace those of threads as well.
bool has_sanitizer() {
  return is_defined("__sanitizer_get_allocated_size") ||
         (is_defined_by_program("__libc_memalign") && is_defined_by_program("pthread_create") &&
          is_defined_by_program("pthread_join"));
}

}  // namespace pagelend::agent

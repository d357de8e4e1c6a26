#pragma once

#include <cstdio>
#include <cstdlib>

namespace pagelend {

[[noreturn]] inline void check_failed(const char* condition, const char* file, int line) {
  (void)std::fprintf(stderr, "pagelend: bug at %s:%d: %s does not hold\n", file, line, condition);
  std::abort();
}

}  // namespace pagelend

/// An invariant, checked in every build. Never use it on input.
#define PL_CHECK(condition) \
  ((condition) ? (void)0 : ::pagelend::check_failed(#condition, __FILE__, __LINE__))

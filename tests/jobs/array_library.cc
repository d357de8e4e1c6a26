// A library with a large static array, as a Fortran extension of Python or R has.

#include <cstddef>

char array[size_t{96} << 20U];  // NOLINT(misc-use-internal-linkage)

namespace {

__attribute__((constructor)) void start() { array[sizeof array / 2] = 1; }

}  // namespace

#pragma once

#include <cstdint>

namespace pagelend::agent {

/// Unlike `on_brk` it gives 0 or a negative errno, and keeps libc's record of the break.
long on_brk_of_libc(uintptr_t wanted);

}  // namespace pagelend::agent

#pragma once

#include <cstdint>

namespace pagelend::agent {

/// Unlike `on_brk` it keeps libc's record of the break, and the kernel's runs ahead of that.
long on_brk_in_steps(uintptr_t wanted);
/// The same, but it gives 0 or a negative errno.
long on_brk_of_libc(uintptr_t wanted);

/// Old versions of UCX send all of malloc's growth to a function of theirs that makes a raw call.
/// Call it before new libraries start, while the loader's list cannot change.
void redirect_break_of_ucx();

}  // namespace pagelend::agent

#pragma once

// These change code while the program's threads run. One thread at a time may call them.

#include "abi/line_window.h"
#include "agent/base/system.h"

namespace pagelend::agent {

/// False if the code is not what the patch expects, if another patch depends on it, or if it cannot
/// be changed.
bool place_patch(const lines::Patch& patch);
/// False if there was none.
bool remove_patches();
/// Any thread may call it.
bool has_patch_in(Range range);

/// Takes an instruction of a stub. If that is its copy of the program's, this gives the original.
uintptr_t original_place_of(uintptr_t instruction);

}  // namespace pagelend::agent

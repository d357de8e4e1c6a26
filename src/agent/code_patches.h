#pragma once

// These change code while the program's threads run. One thread at a time may call them.

#include "lines/window.h"

namespace pagelend::agent {

/// Puts the patch in or takes it out. False if the code is not what the patch expects, or cannot be
/// changed.
bool set_patch(const lines::Patch& patch, bool is_wanted);

/// From now on the dynamic loader calls `hook` before and after it maps or unmaps libraries. False
/// if that cannot be arranged. Call it until it has succeeded once.
bool hook_loader(void (*hook)());

}  // namespace pagelend::agent

#pragma once

// A library that the program is linked with may define a name that the agent wraps. That namesake
// can be a function of another type, a variable, or a wrapper of libc's function, and nothing tells
// which. So the agent's hook moves behind it: the program gets the namesake itself, and whoever
// looks the name up in libc gets the hook.

namespace pagelend::agent {

/// It runs before the agent's other start-up code. Only the first call counts.
__attribute__((constructor(101))) void yield_to_namesakes();

/// libc's function if the hook of that name lies behind a namesake, or else null.
void* behind_namesake(const char* name);
/// libc's function if this is such a hook, or else the same address.
void* behind_hook(void* address);

}  // namespace pagelend::agent

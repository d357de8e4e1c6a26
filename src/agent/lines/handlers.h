#pragma once

// A handler that an entry has in `ends_on` may interrupt a stub. So the kernel calls one of the
// agent's in its place, which keeps the stub's registers and goes back to the program's stack.

#include <csignal>
#include <cstdint>

namespace pagelend::agent {

/// Where stubs keep their registers, from the thread pointer.
uintptr_t offset_of_scratch();

/// It takes a bit for each signal. No hook may change their actions meanwhile.
void wrap_handlers(uint64_t signals);
/// Turns what the kernel has told into what the program has set.
void unwrap_handler(int number, sighandler_t& handler);

}  // namespace pagelend::agent

#pragma once

// The kernel clears a thread's id at the top of its stack, and cannot wait for that page. If the
// program has given the stack, the node pins the page. The pin lasts until the page is unmapped.
// Once no attributes name it that could start another thread there, a discard ends it too, and so
// does a review that finds its thread gone.

#include "agent/process.h"

namespace pagelend::agent {

/// These attributes now name a stack that ends at `top`.
void on_thread_stack(uintptr_t attributes, uintptr_t top);
/// The attributes have been filled from a running thread, whose stack so keeps any pin.
void on_attributes_of_thread(uintptr_t attributes);
/// The top of the stack that they name, or zero. Give it to `forget_stack` once they have changed.
uintptr_t stack_named_by(uintptr_t attributes);
void forget_stack(uintptr_t attributes, uintptr_t top);

/// Pins a range for a use whose end the agent cannot see.
void pin_for_good(const Session& session, Range range);
void unpin_discarded(const Session& session, Range range);

}  // namespace pagelend::agent

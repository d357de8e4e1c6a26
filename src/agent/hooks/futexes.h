#pragma once

// The system calls with which the kernel writes to a program's memory and cannot wait for a page.
// Each gives a result or a negative errno. The same file wraps libc's mutexes, which make such
// calls.

#include <cstddef>
#include <cstdint>

namespace pagelend::agent {

long on_futex(uint32_t* word, int operation, long value, long timeout, uint32_t* second,
              long third);
long on_set_tid_address(uintptr_t address);
long on_set_robust_list(uintptr_t head, size_t bytes);

/// The kernel will clear the word at `address` when a thread has ended.
void keep_thread_id(uintptr_t address);
/// For a thread that is about to end, in a program whose mutexes pass no hook.
void abandon_robust_mutexes();

}  // namespace pagelend::agent

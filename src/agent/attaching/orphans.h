#pragma once

// A child of vfork, or of CLONE_VM, shares the agent's state with its parent. If that exits or
// starts another program, its threads die wherever they are, the agent's among them. The child is
// then an orphan: nothing is evicted any more, and its hooks do what raw system calls would.

#include <linux/futex.h>

#include <atomic>
#include <cstdint>

namespace pagelend::agent {

/// Whether the caller shares another process's memory. It takes a system call.
bool borrows_memory();
bool is_orphan();

/// Waits on a futex. False if the caller is an orphan that has waited in vain.
bool await_change(std::atomic<uint32_t>& word, uint32_t value, int wait = FUTEX_WAIT_PRIVATE);

}  // namespace pagelend::agent

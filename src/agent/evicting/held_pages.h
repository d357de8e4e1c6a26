#pragma once

// The kernel cannot wait for a page when it works on a priority-inheriting futex, or on the robust
// mutexes of a thread that dies. So a page stays resident while such a lock in it is in use. Once
// it has been written it also stays writable, since only an eviction takes that away.

#include <span>

#include "agent/base/system.h"

namespace pagelend::agent {

/// Keeps the pages of these bytes from eviction until `release_pages`. The caller then writes to
/// them. Holds are counted, and any thread may take one, in a signal handler too.
void hold_pages(const void* start, size_t bytes);
void release_pages(const void* start, size_t bytes);
/// Whether any page has ever been held. It does not change within a Session.
bool has_held_pages();

/// Turns down the orders that would evict a held page. The agent's thread calls it at the start of
/// each batch, holding Process::layout.
void keep_held_pages(std::span<job::Order> orders);

}  // namespace pagelend::agent

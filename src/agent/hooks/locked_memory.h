#pragma once

// Memory that the program locks is never evicted, so the node must agree to each lock. Where it
// does not, the call succeeds, the memory stays paged, and the job's report says so.

#include "agent/process.h"

namespace pagelend::agent {

long on_mlock2(uintptr_t address, size_t bytes, unsigned flags);
long on_mlockall(int flags);
long on_munlockall();

/// Whether MCL_FUTURE is in force. The kernel does not know of it, so the hooks lock new memory.
bool locks_future();
/// Locks what is resident in the range, and the rest as it arrives. Gives 0 or a negative errno.
long lock_on_fault(const Session& session, Range range);
/// The same under MCL_FUTURE, where it cannot fail: the kernel would have counted files too, and
/// might have refused the mlockall of a program that goes on without.
void lock_new_memory(const Session& session, Range range);
/// Call it before mremap makes a mapping longer. Under a lock that is not only on fault, that would
/// fault in what it adds while it keeps evictions out.
void before_growth(const Session& session, Range mapping);
/// Call it for what mremap has added to a mapping, since the lock of its last page has grown too.
void review_lock(const Session& session, Range added);
/// Call it once mprotect has made the range writable. It copies the locked pages of private files.
void after_write_access(Range range);

}  // namespace pagelend::agent

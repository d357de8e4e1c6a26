#pragma once

// While a process's memory is the kernel's, its hooks tell the node nothing. They only keep all
// that it could write within the grant that the node has reserved.

#include "agent/process.h"

namespace pagelend::agent {

job::Grant& own_grant();

/// Call it before making this many more bytes writable. Afterwards the memory may be paged.
void ask_for(const Session& session, size_t bytes);
/// In place of `ask_for`, call the second after a large mapping if the first gave true before it.
bool may_ask_later(const Session& session, size_t bytes);
void ask_for_mapping(const Session& session, Range mapping);
/// Call the first once that memory is mapped, and the second for any that has been unmapped.
void count_mapped(const Session& session, Range mapping);
void count_unmapped(const Session& session, Range range);
/// Call these before moving the range, and before emptying it. Each ends the sharing that a fork
/// has begun, after which nothing would hold up the writes to the range.
void reserve_for_move(const Session& session, Range range);
void reserve_for_discard(const Session& session, Range range);
void note_fork();
/// Call it before taking write access from memory, whose pages stay.
void count_protected(const Session& session, size_t bytes);
/// Call it before mapping a file or shared memory, which the node watches from outside.
void count_shared(const Session& session, size_t bytes);
/// Counting opens a file, which a filter of the program's may forbid.
void leave_counting_to_node(const Session& session);
/// False after that.
bool may_open_files();
/// False once the process is known to be paged. It needs no session.
bool may_be_granted();

/// A session's start and end.
void enter_grant(const Session& session);
void leave_grant();
/// Turns huge pages off once the process is paged, since eviction would only split them again.
void follow_takeover();

}  // namespace pagelend::agent

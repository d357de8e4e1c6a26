#pragma once

// When a process gets each filter of filter_code.h. No filter can be taken away, and every program
// that the process starts inherits it, also one that has no agent to pass it. So each comes as late
// as it can.

#include "agent/base/system.h"

namespace pagelend::agent {

/// pidfd_getfd, in the form that the filter lets pass.
long take_descriptor(long pidfd, int fd, unsigned flags = 0);

/// Call it before the program starts, since nothing shows every ring that it could make without a
/// filter. An ordinary user's process then gets no_new_privs, so a launcher goes without.
void filter_at_start();

/// Call it as the process is attached, which is before its second thread: a call that has begun
/// passes a later filter. A launcher has only one, and can wait.
void filter_at_attaching();

/// Call it before a page of the process is anywhere but in its memory. False if it cannot have the
/// filters that it needs.
bool filter_before_paging();

/// Call it only once something is to rely on the arena, since a few correct programs suffer by it:
/// see journal/decisions/arena.md. False for one that does not use the arena or has a filter of its
/// own, unless it has inherited this one.
bool guard_arena();
bool is_arena_guarded();

/// Where moves lose their watch, no memory may lack a page without this. Paging brings it too.
bool refuse_raw_moves();

/// From now on no runner starts in this process, nor in any child or later program of it. It takes
/// the same rights as a filter of the program's own.
void bar_runners();
bool are_runners_barred();

/// From now on no raw call changes the limit on cores, here or in any later program. It does
/// nothing for a launcher that has put its filters off, nor under a filter of the program's own.
void keep_core_limit();

/// The process is about to make a child or to start a program, and so may well do that again.
void note_offspring();

/// How many of the agent's filters this thread has.
int count_filters();

/// Whether a filter may be why a program that this process starts gains no privileges.
bool has_paid_for_filter();

}  // namespace pagelend::agent

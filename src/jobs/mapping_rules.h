#pragma once

// Who may change a process's mappings, and when.
//
// The kernel has the real mappings, and AddressSpace has the node's copy, which lags. The node
// maps and unmaps nothing itself. It is right as long as no page is installed or evicted by a copy
// that is out of date.
//
// In the process
// --------------
// A hook        changes them for the program, in an agent::Session. It passes job::Barrier and, if
//               the memory is paged, takes agent::Process::layout, so no batch of evictions is
//               under way. It cancels the orders that it has made stale. What causes no event, such
//               as a new mapping or growth, it tells the node by a Call.
// The agent     changes paged memory from its own thread, only on the node's orders, and holds
//               `layout` for them. It moves victims out in its turn (job::Control::turn), in which
//               the node reads no event. It gives a file back to the kernel behind the closed
//               barrier (AgentLink).
// A raw call    may come at any time, and passes no lock or barrier. The kernel holds its thread
//               until the node has read the event, and installs and moves no page meanwhile. Calls
//               that would change paged memory without an event are refused
//               (agent/filter/filters.h).
// A fork        copies them at any time. Its ForkLatch holds it until the child's tables have been
//               copied and the parent's advice has been read (ProcessForks).
//
// A hook takes its locks in this order: `calls`, `hook_stack_user`, the barrier, `layout`. It must
// not fault on paged memory under the last, since that fault could wait for an eviction.
//
// In the arena
// ------------
// Hooks place large mappings in job::kArena, where the kernel chooses no address
// (agent/hooks/arena.h). Once job::Control::guards_arena is set, a raw call can only unmap, shrink,
// empty or protect there. So other memory takes a page's place only by a hook, which uses an
// address again only after its own unmap has returned, and by then every userfaultfd's event has
// been read. A program that names an address itself gets it between batches. Nor does a page
// outlast a raw discard, to be written before the node has heard of that.
//
// A hook's mremap moves a stripe at a time, to where each page keeps its lane. If the program names
// another target, the hook copies. What it adds is at first watched like the page before it.
//
// With lanes
// ----------
// A process may have further userfaultfds, each for its stripes of the arena. It gets them before
// any of that is paged (ProcessLanes), and from then on an address has one watcher for good. A move
// that would break this ends the job.
//
// A call        goes through the watcher of its address, and that one's UserfaultGate. So it is
//               refused from a change there until the loop has heard of it, whoever has read it.
// An unmap      is reported by each lane that it meets, each time with the whole range, and is
//               applied each time. No hook puts anything there until the last has been heard.
// A shard       may read an event, but never a hook's: hooks, and the agent for all but its moves
//               to the staging area, first have the lanes still (job::Control::lanes_turn).
// A fork        is reported by the main userfaultfd first, and then by every lane. Inboxes lets one
//               at a time pass the first, and gives it as one event after the last.
//
// In the node
// -----------
// Only the loop's thread touches an AddressSpace. Its areas are changed by
//
// Changes       for each event and Call, in their order, once the orders near it have been
//               recalled. Faults and the Loader wait while any is left. An event can be late
//               (LateEvents), on the wrong side of a fork (ForkOrder), or of a call that failed
//               (FailedUnmaps).
// Adopter       for memory that the process has already, once the userfaultfd watches it.
// ForkAdvice    for a child that has not run yet. It sets the advice, and leaves the rest to
//               Changes.
// A take-over   from the last daemon's records, before any page is served (job_inheritance.cc).
// SpaceReaper   once the process has ended.
//
// Shards install only pages that are on offer, and all rest and have been heard before Changes
// applies anything (Loader::withdraw). AddressSpace takes offers back wherever content changes.
//
// The loop makes the installs that it has gathered before it reads a userfaultfd, so none follows
// an event (Installer). While a Grant leaves the memory with the kernel, no page is away, and its
// events go to the Grant instead of Changes.

# The daemon waited for a job's mapping lock

## How it showed

The review of 0.2.0 found two cases. A job mapped 22 GiB with `MAP_POPULATE` while its node began to page it, and the daemon stood still for 14 s.
And a small job's faults took as long as a neighbour's `mprotect` of 4 GB.

## Cause

The kernel holds a process's mapping lock for the whole of such a call. The daemon's one loop needs that lock to register a mapping, and to fill
a page of the mapping that is being changed. No call on a userfaultfd can be told not to wait.

## Fix

The agent makes these calls in slices of 32 MiB (`agent/slices.h`). The node gets the lock between two of them.

| Call | Slices |
|---|---|
| `mmap` with `MAP_POPULATE` | The mapping is filled after the hook, by `MADV_POPULATE_WRITE`, until paging starts |
| `mprotect`, and `madvise` that populates | Always. Evictions go on in between. |
| `munmap`, and `madvise` that discards | While the process is not paged. Each is a hook of its own, so the node never takes a slow hook for a stopped process. |

`test_large_calls_are_made_in_slices` fails on 0.2.0. A call of 32 GiB is now a thousand calls.

A tester found two corners of that. A `munmap` that met a sealed page had already unmapped its start, so a range with a seal is not sliced
(`sealed_page_stops_whole_calls`). And memory that may only be written cannot be populated by advice, so that is left to `mmap`.

## Still open

A raw system call is not sliced, and neither is a `fork`, which the loop can meet as it reads `pagemap` for lines.
`test_the_daemon_never_sleeps_on_a_jobs_mapping_lock` is expected to fail.

Moving the calls off the loop would cure all of it. But some twenty places act on the kernel's answer at once, and rely on no event being read in between. Each would
have to wait as an install does, and every fault would pay for waking another thread.

# After `MADV_FREE`, reads into a registered buffer were lost

**How it showed.** A tester of the core gave `MADV_FREE` to a buffer that was registered with io_uring, as a pool does to idle ones, and used it again. `READ_FIXED` reported success, and the buffer kept its old bytes.
That happened in a job that fitted, too.

**Cause.** The node would not hear when the kernel took such pages, so the hook followed the advice with `MADV_DONTNEED`. The kernel never frees a pinned page for the first, but the second cuts it off.

**Fix.** The hook follows it with `MADV_PAGEOUT`, which frees just what the kernel could have freed later. The node has forgotten the whole range by then, so the hook asks it to search for pages that have stayed.

| Option that lost | Why |
|---|---|
| Ignore the advice | That is lawful, but freed memory would be written out and lent. |
| Look at `VmPin` first | Not every pin is counted there. |
| Leave what stays untracked | Pages that a fork has shared stay too, as do those that the kernel has only just filled. They could never be evicted. |

**Tests.** `ring_reads_into_a_buffer_that_has_been_freed` failed without the fix, and `pages_that_outlast_being_freed_can_leave_later` without the search.

**Cost.** On a crowded machine, freeing 64 MiB took about twice as long. Freeing 64 KiB of a paged process took 270 µs for 55, since that now calls the node.

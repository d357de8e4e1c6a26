# Scouts and read-ahead filled memory without access

**How it showed.** A tester of the core hid a table by `mprotect`, which evicted it. Read-ahead that overshot a walk brought it back, and so did a scout
that followed a branch which the program never took. The job was ended for memory that cannot leave. 0.2.0 does the same.

**Cause.** The kernel installs a page whatever its mapping's protection, the node knows nothing of protections, and no page without access can be evicted.

**Fix.** A guess is fetched only if it lies in one of the kernel's mappings with one of the process's last 512 faults. A fault proves access, and a mapping has
one protection. The hook for `mprotect` tells the node of each range that it hides, which forgets the faults there, as it does for an unmap or a move.

At first it told only of large ranges. A tester of scouts then opened and closed one page, whose fault vouched for all of the table that it merged back into.

The kernel's refusal to answer during an event also passed for a yes, which the second scenario showed in 2 of 32 runs.

**Tests.** The scenarios `walks_between_memory_without_access` and `walks_beside_memory_that_had_access_for_a_moment`. Scouts take the same path, and the tester's program for them was run again.

**Cost.** A round trip for each `mprotect` that takes all access in a paged process. Three or four `ioctl`s for each guessed page of a heap, and a set of addresses that each fault updates. Read-ahead stops at a mapping's end until the next has had a fault.

**What is left.** A whole mapping that a raw call hides can get guesses until 512 more faults have come. `MADV_WILLNEED` is obeyed anywhere.

**Rejected.** Having the hook report each change of protection. That costs a round trip for every `mprotect`, misses raw calls, and needs a record for the next daemon.

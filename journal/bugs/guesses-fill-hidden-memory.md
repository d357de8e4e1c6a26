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

**What is left.** `MADV_WILLNEED` is obeyed anywhere.

**Rejected.** Having the hook report each change of protection. That costs a round trip for every `mprotect`, misses raw calls, and needs a record for the next daemon.

## A mapping that a raw call hides

Its last fault still vouched for it, until 512 more had come. That sounded short, but a good scout makes faults rare. With four right guesses to each wrong one the audits were
content, and 10 to 14 MB came into the hidden mapping of a job that had 32 (three runs). Half would have ended it.

**Fix.** A fault also stops vouching once an eighth of the job's memory has been guessed after it. `test_guesses_do_not_fill_memory_that_a_raw_call_has_hidden` shows it.
The same job then got 0.8 MB there in each of three runs, of its wrong guesses among that eighth. A thread of plain probes took 4.2, 3.8 and 4.8 s against 4.4, 4.0 and 4.2, alternated on a busy machine.

**Rejected.** Asking the kernel for the protection, by `PROCMAP_QUERY` or the scout's reading of `maps`. The first can [wait for the mapping lock](daemon-waits-for-mapping-lock.md), and the second is up to a second old.

**What is left.** The bound holds for each such call. A program that hides many freshly used mappings by raw calls, and keeps them, could collect more.

**KE24, open.** Guesses and `MADV_WILLNEED` fill hidden memory, until the job ends. The bound holds only for each call. Expected to fail: `test_an_odd_program[prefetches_what_it_has_hidden]`.

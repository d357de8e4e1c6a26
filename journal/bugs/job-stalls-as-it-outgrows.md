# A job stalls as it outgrows its node

Found by reading the manual and journal of 0.4.0 against its promises. See [at-size](../measurements/at-size.md).

**KP10, fixed for faults.** A job stood still for 710 ms as it outgrew 16 GiB. On a busy machine it was 540 to 680 ms for 3 GiB.

**Cause.** `Grant::intercept_touch` held each thread that touched a new block until the adopter had found every page of the process.

**Fix.** Such a block is watched already, so it becomes an area at its first fault, and is served at once. The 32nd of the node that reservations leave free pays for that until the first pages can be evicted.

**Test.** `test_faults_are_served_while_the_pager_takes_a_process_over` holds the search up, and waits for faults to be served.

**What is left.** `mmap`, `munmap`, `fork` and their like still wait for the whole search. They are no faults, so the promise of 50 ms does not cover them.
Letting them pass would need the search to follow moves and forks. `test_a_thread_maps_memory_while_the_pager_takes_its_process_over` is expected to fail.

# Index read waits for dead holder

Its reproducer was `index-read-waits-for-dead-holder`.

**Fixed.** Found by the tester of the promises. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** After a holder's death, a `read` of 128 KiB of an index waits for 100 to 180 ms, on a disk without any delay.

A job reads a sealed local index in order. Half of its eight holders are killed, so some pages lose both copies. The reads that meet those wait for read-ahead's patience to run out, although nobody is loading those pages and the job's own disk is idle. They should end within 50 ms plus disk time, and turn to the disk after 13 ms, as faults on a mapping of the same file do. With the default hard disk, the death of one holder, before its last second copies were made, gave 117 to 159 ms.

**Cause,** from reading the code of 0.4.0: once a pass is long, src/files/reads/server.cc:240 asks even for the pages that the reader is waiting for as `Urgency::ahead`. Those have no deadline, and are hurried only at the second tick of 100 ms (line 271). src/core/directory/shared_set.cc:142 lets them wait `kLoadPatience` for a load, which the home does not grant while it still gives the dead holder 200 ms to speak up.

**Fix.** Every 10 ms, the pages that a reader waits for become faults, unless a load that is under way will bring them. Hurrying those too would make a cold start read the disk twice.

The first fix hurried only pages whose holder was known to be silent or gone. A trace showed two waits that it missed: a run whose mirror has failed too has no known holder, and a dead holder can count as answering for 40 ms.

| On a busy machine | Median of five longest reads, less the disk's time |
|---|---|
| 0.4.0 | 130 ms |
| The first fix | 79, 85 and 94 ms |
| Now | 9 and 11 ms |

**Cost.** A reader whose holder is merely slow turns to its own disk, as a fault does.

**Test.** `Streams.NoReadWaitsLongForDeadHolders`, by the simulator's clock.

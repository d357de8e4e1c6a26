# Index read waits for dead holder

**Open.** Found by the tester of the promises. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** After a holder's death, a `read` of 128 KiB of an index waits for 100 to 180 ms, on a disk without any delay.

A job reads a sealed local index in order. Half of its eight holders are killed, so some pages lose both copies. The reads that meet those wait for read-ahead's patience to run out, although nobody is loading those pages and the job's own disk is idle. They should end within 50 ms plus disk time, and turn to the disk after 13 ms, as faults on a mapping of the same file do. With the default hard disk, the death of one holder, before its last second copies were made, gave 117 to 159 ms.

**Cause,** from reading the code of 0.4.0: once a pass is long, src/files/reads/server.cc:240 asks even for the pages that the reader is waiting for as `Urgency::ahead`. Those have no deadline, and are hurried only at the second tick of 100 ms (line 271). src/core/directory/shared_set.cc:142 lets them wait `kLoadPatience` for a load, which the home does not grant while it still gives the dead holder 200 ms to speak up.

**Fix, in part.** Every 10 ms, the pages that a reader waits for become faults if their holder is silent or gone. Hurrying all waits would make a cold start read the disk twice.
On a busy machine, the median of the longest reads fell from 130 ms to 79 and 85 ms, which is still too long. By reading, a run whose mirror has also failed is taken for one that was never loaded, and one read can meet several deaths in turn.

CONTROL=1 kills nobody.

**Test.** `tests/bugs/promises/index-read-waits-for-dead-holder.py` is expected to fail.

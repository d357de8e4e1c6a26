# Fork on full disk passes limit

**Open.** Found by the tester of heaps. Runs that showed it: 2 of 2, control 0 of 1.

**How it showed.** While its disk is full, a job that forks takes its node to over twice its memory. The report shows no excess.

What happens: a process of 44 MB on a node of 64 MB forks four workers while the backing store is full. The node keeps evicting each worker's share of the pages into its own frames, where they wait for the disk, while the other processes still hold the originals. The job and the daemon then have about 135 MB, for as long as the disk stays full.

What should: the job waits for room, within the limit. The control's disk is not full.

**Cause,** from reading the code of 0.4.0: ResidentSet::unblock (src/core/memory/resident_set.cc:194-199) evicts more every 100 ms while a charge waits, although no victim can be written. Evicting a page that fork has shared frees nothing, and takes a frame. Only frames_are_short (src/core/memory/memory.h) stops that, at one and a half times the node's memory.

**A possible fix,** not yet tried: choose no dirty victims while those in transit wait for room on the disk.

**Test.** `tests/bugs/heap/fork-on-full-disk-passes-limit.py` is expected to fail.

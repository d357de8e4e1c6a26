# Lines without reviews

**Fixed.** Found by [a run of 1,200 daemons](../measurements/shards-on-real-machines.md). The code of 0.5.0 has it too.

**How it showed.** One minimap2 of 914 stood still for 200 s, until its daemon happened to be replaced. Its answer was right, and no wait for a page was over 19 ms.
On crowded machines with more loss, three of 2,100 hung for good.

**Cause.** A process's lines are reviewed every 25 ms while it has any, or has stalled since the last review. But lines hear of no stall while a stream explains the misses, and pages that scouts fetch can still start a survey.
That review had already decided to be the last. If no further stall was heard, the process got its lines, and nobody looked at them again.
A thread that then loaded a library, as `pthread_exit` does, asked for the lines to end, and only a review sees that. It held the agent's lock, so the other threads stopped at their next `mmap`.

The job's stacks showed the waiting thread. In the daemon there was a window with five patched loads, no review so far, and no timer for one.

**Wrong guesses.** A lost packet, a read of the index, and a fault that a scout held.

**Fix.** A survey keeps the reviews going. None of 1,749 minimap2 jobs hung afterwards, where 2.5 would have at the earlier rate. That alone proves little.

**No test holds it,** since it takes a coincidence of two reviews.

Without reviews, scouts also hear of no wait for a line. A kraken2 would then wait for each of its lines in turn, which fits [the 26 late jobs](kraken2-hangs-in-rolling-restart.md) of an earlier run. That is not proved.

# Zeros after a damaged eviction

**Fixed.** Found by `pagelend-sim check --paging`, in one seed of 5,000. A raw discard met a stretch that was being dropped, and the daemon ended the job. 48 µs later, before the kill had arrived, a thread read a zero.

**Cause.** The agent marks all that is left of its batch as damaged, also the pages that it has dropped. `Evictor::settle` ended the job, and counted those as resident. A fault on a resident page is taken for a discard, and gets zeros.

**How far it reached.** The real daemon stops a job's processes within `Job::fail`, so only a thread that had not stopped in time could read them. It was not seen outside the simulator, and the job had status 125 either way.

**Fix.** After a damaged order, that process's faults are held for good. With it, the seed played the same up to the job's end, and held.

**Test.** `DamagedOrderTest.ItsPageGetsNoZerosWhileTheJobIsBeingEnded`.

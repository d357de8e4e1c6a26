# A job's queued reads outlived it

Found by paging seed 2005289, at 5f36abc.

**How it showed.** "Leaves nothing" broke. On a hard disk, the last pages of a job that had gone took 0.5 s to be freed, where 0.3 s are allowed.

**Cause.** About 200 of its reads were still in the disk's queue, each with a frame. A read was withdrawn when its page was forgotten, but not when its
whole set was closed. So the disk made them for nobody, ahead of other jobs' read-ahead and writes.

**Fix.** `DiskReads` withdraws its requests when it goes. With that change alone, the seed passes at that commit.

**Test.** `AClosedSetsQueuedReadsKeepNeitherTheDiskNorMemory`, which fails without the fix.

**Cost.** None.

**A wrong guess.** [Batches that are written in pieces](node-over-its-limit.md). The job's writes were withdrawn already.

# Checking readers of an index

**Result.** Readers of an index record when each call began and ended, and the checker allows the versions that the file can have had meanwhile. Its second seed found a wrong answer in a mount.

## The problem

Reads of an index now come from the cluster, in jobs and through mounts. The rounds' jobs only mapped their shared file or read it whole, and its
content never changed. It was also in the page cache, where a read is left to the kernel. So all rounds passed without reaching the new path.

## The choice

Another option of `clients/job.cc` lost: its model knows one content for each file at a time, and a change by another process overlaps the reads.
So `clients/reader.cc` records when each call began and ended, and the checker allows the versions that the open file can have had meanwhile. The rules
came from the user's docs. Readers drop the file from the page cache, and a round fails unless nodes say that they have served bytes.

The rounds are in the long form only. Their evidence depends on timing, and they have not run often enough to show that they never fail without cause.

## What the first runs found

| Finding | Outcome |
|---|---|
| A mount gave 390 KiB from the wrong offset, without an error, when its daemon was replaced in the middle of a read. It was the second seed. | [Fixed](../bugs/mount-repeats-half-a-read.md) |
| `open` through a mount gave ESTALE while the source was being written. | The docs now say so, and the check excuses just that. |
| A job that maps a named index is ended by a renaming together with a restart. | The docs said so, and the check excuses just that. |
| Scattered writes to a private mapping of 24 MiB took a job of 16 MiB over its limit by up to 21. | Open. Those writes have a round of their own, so that `readers` shows any other excess. |
| A daemon that serves reads had 7 to 14 MB of its own, against 2 to 4. Beside a full image, one reading had 106% of the node. | Open, and not traced. A guess is that staged pages stay with `malloc`. |
| Readers of a mount died of SIGBUS. | The client's fault: it wrote to a mapping of a file that had changed. |

## Is the excess the product's, or the check's?

The product's. It needs no fault, and it lasts. Python maps an unsealed file of 96 MiB on a node of 32, and reads it. Its proportional set is 33 MiB.
If the file has been opened for writing once, and closed unchanged, the set is 100 MiB, and still is 12 s later. The job's own report gives an excess of 67 MiB.

The node makes room for a mapping that the kernel has, but never takes the mapping's own pages. Two things are the check's:

- It calls this one cause `no-excess` up to three eighths of the limit and `memory` above, so the two counts are not two bugs.
- It allows a process 2 MB of its own, where the promise has 10. So a job of 64 threads in `imports` can be 1% to 3% over, which breaks no promise.

Neither was relaxed. Not tried: `MADV_PAGEOUT` on such mappings while their job is over. It could end a lasting excess, but not one of a moment.

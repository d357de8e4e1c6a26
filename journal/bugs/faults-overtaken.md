# With all lenders lost, single faults waited 100 to 200 ms

The check of the promises found it, in jobs that have scouts. A fault reached the disk in time, and the node counted up to 1 s in the disk's queue,
which eight threads cannot explain. Once the lenders are gone, the pages that scouts name are read from the disk, and a hundred such reads wait there
in the background. Faults were overtaken in three ways.

| Cause | Fix | Test, in simulated time |
|---|---|---|
| A read that a fault had promoted kept its place by the time at which it was first asked for. So threads that followed their scouts went ahead of an older fault, again and again. | Urgent requests go by when they became urgent. The queue's counters start then too. | `AFaultIsNotOvertakenByLaterOnesWhosePagesWereAskedForAhead`: 207 ms without the fix, under 25 with it |
| A fault waited for memory that dirty pages held, and their write waited behind all those reads. It showed with lines, which leave dirty pages resident. | When memory has been awaited for 10 ms, the heaps' writes, and the reads that they need, take their turn among faults. | `AWriteGoesAheadOfThemOnlyOnceMemoryWaitsForIt` |
| The first fault that found no memory queued as read-ahead does, and every later one went ahead of it. | It queues as a fault. | `TheFirstFaultToWaitForMemoryIsTheFirstToGetIt` |

Eight threads read 90 MB at random on a node of 64 MB, and lose all eight lenders. The machine was crowded.

| Longest access, ms | Default options | With lines |
|---|---|---|
| Before | 102, 105 | 170, 172 |
| With the first fix | 28, 30 | 115 to 210 |
| And the third | | 135 to 179 |
| With all three | 28 to 38 | 52 to 61 |

**Cost.** The disk looks through all its background requests to pick one. While memory is stalled, writes may take three of a hard disk's four slots from faults.

**Wrong guess.** That fetches for scouts or refills reached the disk as urgent. They do not. Most of the 1 s had been spent in the background, before any fault waited.

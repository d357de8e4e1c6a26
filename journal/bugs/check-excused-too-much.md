# The check excused broken promises

Found by the review of 0.2.0.

## How it showed

0.2.0 passed `tests/promises`, and a second check that had no excuses found it breaking several promises. Ours had been written from the manual's limits.

## Fix

| It passed | Now |
|---|---|
| A job that was lost in a restart, to a writer or to a mapping that was being replaced | A daemon that is replaced excuses no end. |
| Any status 125 beside a death or a disk fault | The message must be the one that the fault causes. A failed sync excuses no job. Only a job that had not begun may be refused in any words. |
| An old disk, if a fault may have silenced the witnesses or a commit was under 50 ms old | It must be refused once a write with FUA has been answered since the copy. The promise is named `old-disk`. |
| All memory during a pause and for 5 s after it | Every reading counts. The fault `stop-job` stops one job while its node runs on. |
| 10 MB for each process, on nodes of 16 MB. A job has four processes and a daemon two, so that came to 60 MB or more. | Code is left out by its mappings. The daemon may have 10 MB beside pages and another process 2 MB, and what one leaves unused goes to no other. |
| Any wait that the node called queueing, in `run waits` | At most 21 ms of queue for every four threads, which is what the disk takes for the requests that can be ahead. |
| A job that was never listed | A job marks when it starts and ends its work, and must be in every listing in between. Its node may be missing only while it is dead, paused or replaced, or if the listing took a second. |

`test_checker.py` has a history for each but the wait.

The least of three sums of a node's memory was good enough with 60 MB to spare. A page that moves during a reading counts twice, so now the least of three is taken for each process and file.
Counting the daemon's records and the agents' links as pages put sound nodes up to 0.6 MB over, so those count as the daemon's own.

## Open bugs in the short form

`shows_open_bug` in `test_promises.py` says which cases make a round an expected failure, and any other still fails it. The long form expects none.

At first any excess counted as that open bug. One that neither a pause of the node nor the charge for unpaged memory explains now breaks `memory`, as it did in 0.2.0.
The short form expects that only of a job whose file went back to the kernel or had a writer, and only up to what the job had outside the pager.

It also used to expect one beside a stopped job. The one such case that was examined had another cause: the job had mapped the index while `touch` had it open.

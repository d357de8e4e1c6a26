# Sleep counts as lost

Found by timing jobs with and without paging, before 0.6.0.

**Open.** A job that sleeps between its misses is said to have lost that time, by up to 1 ms a page. That reaches `lost_s`, the forecast, LOST, BOUND_BY and the early notice.
One Python thread read random pages of 60 MiB on a local node of 32 MiB, once for each row, on a busy machine:

| Reads | Unpaged | Paged | True loss | `lost_s`, with the heap's filling | The early notice |
|---|---|---|---|---|---|
| 30,000 | 0.4 s | 8.5 s | 8.1 s | 8.3 s | The run was too short. |
| 10,000, each followed by a sleep of 1 ms | 11.7 s | 14.5 s | 2.8 s | 12.6 s | "85% of its time waiting for pages" |

`lost_in` in `src/jobs/timeline.cc` takes all time that is not user time for lost, up to the waits that it has seen and 1 ms a page. That margin stands for the wait for a core after each fault, which the daemon does not see.
Waits for input should count in the same way, but were not tried.

A smaller margin would hide true losses on a busy machine. The fix is to measure the wait for a core, which `/proc/PID/task/TID/schedstat` has. It has no test yet. See [what binds a job](../decisions/what-binds-a-job.md#the-loss).

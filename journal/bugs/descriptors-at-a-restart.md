# A restart ended jobs that had over half of the daemon's descriptors

Found by a tester of operations. Jobs may have three quarters of the limit. A take-over copied each descriptor, and kept all the originals until its end.

It now closes a job's originals as soon as that job is back, and one job has at most a quarter. A thread closes them, since a file server may hang. The take-over
waits for that for a second, and only until it has once waited in vain.

The test is `test_jobs_that_have_over_half_of_the_daemons_descriptors_are_taken_over`. The cost is two short-lived threads for each job.

**KE10, fixed.** Beside a hung server, or without threads, a take-over still ran short, since all originals went through that thread. It now closes sockets, userfaultfds and memory files itself: the holder has them too, so that cannot wait.
Only the originals of mapped files can still stay open meanwhile. The test's case is `no_threads`. The cost is a look at `/proc` for each descriptor.

**Test of what remains.** `test_jobs_with_many_mapped_files_are_taken_over`, with a daemon that gets no threads. It takes files of 8 MiB or more, since smaller ones get only three eighths of the limit.

## A process that is attaching

**Open,** and without a test. A process whose daemon dies as it attaches tries again with the next one. Calls that wait in the blocking pool count as its user's descriptors meanwhile, so a user near their share is refused.
The job is then ended, with "a process has lost its link to the node". The case `no_threads` met that in 2 of 30 runs, with 707 of a user's 750 descriptors taken, until its workers were made to finish attaching first.

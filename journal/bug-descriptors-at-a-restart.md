# A restart ended jobs that had over half of the daemon's descriptors

Found by a tester of operations. Jobs may have three quarters of the limit. A take-over copied each descriptor, and kept all the originals until its end.

It now closes a job's originals as soon as that job is back, and one job has at most a quarter. A thread closes them, since a file server may hang. The take-over
waits for that for a second, and only until it has once waited in vain. So beside a hung server, or without threads, it can still run short.

The test is `test_jobs_that_have_over_half_of_the_daemons_descriptors_are_taken_over`. The cost is two short-lived threads for each job.

**KE10, open.** A take-over can run out of descriptors and end jobs, beside a hung server or without threads. It copies each descriptor before it closes it. It has no test yet.

# A full disk ends a job under a lifted limit within seconds

**Fixed.** Found by the tester of clients.

**How it shows.** In a cgroup of v1 with 160 MiB, on a node of 170 MiB, a job has 110 MiB of heap. The store fills, and the job adds 100 MiB of shared memory.
It says that it "waits up to 300 s for room". Room came after 10 s, but 6 of 9 such jobs had been ended by then, and one had died of SIGKILL. With room on the disk, all 9 finished.
So did all 3 on a node of 512 MiB, which can hold the unwritten pages itself.

**Cause.** `Lift::update` ends the jobs that [give nothing for 5 s](neighbour-gets-job-killed.md) while their cgroup is over its owner's limit. It does not ask whether they are [parked for the disk](full-disk-holds-up-other-jobs.md).
The kill had another cause, which the kernel's log and a trace of each look showed: the limit was the owner's again. A process that waits for the disk is parked, its pages counted as not evictable, and so the lift fell to nothing under a growing job.

**Fix.** The 5 s start anew while a job of the cgroup has pages that wait for the disk. `full_disk_wait` bounds that wait.
Parked pages now count for the lift. That left 1 kill in 12 runs: when the disk has room again, they are listed in slices, and one look found none. So the lift also falls by at most a sixteenth at each look.

**Cost.** The cgroup can stay over its owner's limit for that long, by at most what its jobs could evict. Locked memory now raises the lift too, so a job that passes its limit with it is ended after 5 s, and not killed at once.

**Tests.** `test_a_job_must_make_room_for_its_shared_memory` showed the kill in 4 of 18 runs, and `test_the_limit_stays_lifted_while_the_job_waits_for_the_disk` shows its first cause without a race.

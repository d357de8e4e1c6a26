# A full disk ends a job under a lifted limit within seconds

**Fixed, but for the kill.** Found by the tester of clients.

**How it shows.** In a cgroup of v1 with 160 MiB, on a node of 170 MiB, a job has 110 MiB of heap. The store fills, and the job adds 100 MiB of shared memory.
It says that it "waits up to 300 s for room". Room came after 10 s, but 6 of 9 such jobs had been ended by then, and one had died of SIGKILL. With room on the disk, all 9 finished.
So did all 3 on a node of 512 MiB, which can hold the unwritten pages itself.

**Cause.** `Lift::update` ends the jobs that [give nothing for 5 s](bug-neighbour-gets-job-killed.md) while their cgroup is over its owner's limit. It does not ask whether they are [parked for the disk](bug-full-disk-holds-up-other-jobs.md).
The kill is untraced.

**Fix.** The 5 s start anew while a job of the cgroup has pages that wait for the disk. `full_disk_wait` bounds that wait.

**Cost.** The cgroup can stay over its owner's limit for that long, by at most what its jobs could evict.

**Test.** `test_a_job_must_make_room_for_its_shared_memory`. It showed the bug in 4 of 15 later runs. Only the kill is still expected.

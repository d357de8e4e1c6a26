# The last of several suspended jobs can be killed as it is resumed

**Fixed.** Found by the tester of clients, in [the fix for one suspended job](suspension-kills-a-lifted-job.md). It breaks M3 under cgroup v1.

**How it shows.** Three jobs of 200 MB on a node of 600 MB are suspended. Their limits are then about 365, 338 and 203 MiB, where each had 367. The last is killed if it fills 70 MiB of shared memory
before the node has lifted its limit again. That hit none of 12 suspended jobs without further help, and one of 6 when the daemons were stopped for 1.5 s at the resumption.

**Cause.** The lift counts parked pages, but `Residency::park` charges [at most half of the node](stopped-processes.md) for frozen processes, and the rest is not among them.

**Fix.** The lift counts all that a parked process has, whether it is charged or not.

**Test.** `test_suspension_beside_others.py`.

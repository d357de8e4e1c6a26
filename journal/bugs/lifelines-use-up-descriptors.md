# A user's sleeping jobs get their next job ended

`lifelines-use-up-descriptors` was found by the tester of records. It broke J2, and came with the lifeline that [the node holds](command-dies-alone-with-its-companions.md). 0.4.0 does not have it.

**How it shows.** An ordinary user has 520 sleeping jobs on one machine, as in a large local cluster, and the usual `ulimit -n` of 1,024. Their next job that grows is ended with "the node's daemon cannot be reached".
So it is with 40 jobs and a limit of 64. With 20 it runs.

**Cause.** `socket_with` (`src/launch/relay.cc`) leaves both ends of the lifeline in a socket for as long as the job runs. Linux counts descriptors in flight for each user, and refuses to send another (ETOOMANYREFS)
once they exceed the sender's `RLIMIT_NOFILE`. So the agent cannot send its own.

**Fix.** The keeper sends the node the two ends themselves.

**Test.** `test_a_job_is_paged_beside_its_users_sleeping_jobs`.

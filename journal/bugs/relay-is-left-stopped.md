# The relay stays stopped if the keeper is killed as it ends the job

`relay-is-left-stopped` was found by the tester of the fixes to launching. It is not in 0.4.0.

**How it shows.** `pagelend run` is killed, and the keeper 0.3 to 3 ms later. The command goes, but `page-relay` stayed stopped in 7 of 18 tries. It went if both were killed at once.

**Cause.** The keeper stopped the relay first and killed it last. The node finds the rest by the job's token, which the relay lacks.

**Fix.** The keeper does not stop the relay, and kills it after the rest. So the relay ends the job if the keeper dies halfway. `pagelend run` had the same mistake when its keeper was killed.

SIGCONT as the relay's parent-death signal was weighed and not built: it would also wake a relay that somebody else has stopped in order to kill it.

**Test.** `test_no_relay_stays_if_the_keeper_is_killed_as_it_ends_the_job` in `test_interrupted_endings.py`.

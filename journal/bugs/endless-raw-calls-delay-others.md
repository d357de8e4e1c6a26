# Endless raw calls delay others

Found by reading the manual and journal of 0.4.0 against its promises.

**KP8, fixed.** Raw calls that never paused delayed the node's other jobs, since the node jams the lock that its loop needed. The loop [no longer waits for it](../decisions/stalls.md), as `test_the_daemon_never_sleeps_on_a_jobs_mapping_lock` shows for another holder. See [calm-without-a-stop](../decisions/calm-without-a-stop.md).

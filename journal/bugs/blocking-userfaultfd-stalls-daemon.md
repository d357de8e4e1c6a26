# Blocking userfaultfd stalls daemon

**Fixed.** Where the kernel refuses `RWF_NOWAIT`, a timer of 1 ms runs during each read, so the stall is that long in place of 100 ms. It costs those kernels two more calls a read, and an idle daemon nothing.
`test_a_read_that_may_block_has_a_timer_of_a_millisecond` has replaced the last test below. The rest is the history.

Found by reading the manual and journal of 0.4.0 against its promises.

**KS13, fixed from Linux 6.10.** A job stalled the daemon for 100 ms by making its userfaultfd block, and was then ended. The loop now reads with `RWF_NOWAIT`, which costs nothing. The test is `AReadDoesNotWaitThoughTheJobHasMadeItsUserfaultfdBlock`.

Older kernels refuse that flag, so there it stays open. Reading on another thread was not built: a read that returned late would let the process go on while the agent has its turn. See [long-turns](../decisions/long-turns.md).

**Test of what remains.** `test_a_blocking_userfaultfd_stalls_no_daemon_before_linux_6_10` makes `preadv2` fail as it does there. Setting the flag is not enough, since the next poll shows that and the job is ended. The job must also take the event between the node's poll and its read.

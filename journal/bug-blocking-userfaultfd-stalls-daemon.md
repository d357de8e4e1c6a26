# Blocking userfaultfd stalls daemon

Found by reading the manual and journal of 0.4.0 against its promises.

**KS13, fixed from Linux 6.10.** A job stalled the daemon for 100 ms by making its userfaultfd block, and was then ended. The loop now reads with `RWF_NOWAIT`, which costs nothing. The test is `AReadDoesNotWaitThoughTheJobHasMadeItsUserfaultfdBlock`.

Older kernels refuse that flag, so there it stays open. Reading on another thread was not built: a read that returned late would let the process go on while the agent has its turn. See [long-turns](long-turns.md).

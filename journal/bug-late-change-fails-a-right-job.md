# Late change fails a right job

Found by reading the manual and journal of 0.4.0 against its promises.

**KE52, open.** A right job gets 125 if its file is emptied just after it exits, or a signal ends the wait for a stalled daemon. The look cannot tell when a change came. Expected to fail: `test_a_signal_after_the_commands_end_leaves_its_status`. See [unseen-changes](unseen-changes.md).

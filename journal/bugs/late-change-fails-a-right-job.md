# Late change fails a right job

**Fixed.** [Only an index is paged](../decisions/only-indexes-are-paged.md), so the node takes no lease, and any other file shows its changes at once. The rest of this entry is of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KE52, open.** A right job gets 125 if its file is emptied just after it exits, or a signal ends the wait for a stalled daemon. The look cannot tell when a change came. Expected to fail: `test_a_signal_after_the_commands_end_leaves_its_status`. See [unseen-changes](../decisions/unseen-changes.md).

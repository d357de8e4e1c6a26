# Clone of a strict volume

**Closed in 0.6.0.** The lease has gone: a read waits for a round that began after it came, so no clock matters. `test_nor_does_one_that_was_suspended_meanwhile[stands still]` passes. [volume-format-3](../decisions/volume-format-3.md) has the cost. The rest tells of 0.5.0. What follows is the state of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW25, fixed.** While a clone of a strict volume's node saved writes, the other copy gave its clients old data until witnesses answered, since reads asked nobody.

**Fix.** A read needs a round that a quorum has answered, and that began at most 0.5 s before it came. A copy that has claimed a term answers no flush for 0.55 s.
The claim's quorum shares a witness with any round's, so each round that the other copy completes began before the claim ended, and its lease is over by then.

**Cost.** Reads now wait while too few witnesses answer, as flushes do. That cannot be avoided: a node that is cut off sees the same with a clone and without one.
A read after a pause may take a round trip longer, and a flush just after a start up to 0.55 s.

**What remains.** A machine whose clock has stood still, as when it is resumed with its memory, has the rest of its half second.

**Test.** `test_a_node_that_is_cut_off_serves_nothing_that_its_clone_has_overwritten` and `test_a_read_waits_in_a_cut_and_is_answered_after_it`. `SavesNothingWhileAnotherCopyMayRead` shows the claimant's wait.

**Test of what remains.** `test_nor_does_one_that_was_suspended_meanwhile[stands still]` stops the daemon, and takes that time off its clock.

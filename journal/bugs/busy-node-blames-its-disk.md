# A busy node takes its own work for a slow disk

`test_far_lenders_are_left_alone[False]` found it, and failed 9 of 9 runs once [another thread made the calls on a userfaultfd](../decisions/stalls.md).
A node with a quick disk borrowed from lenders that were 2 ms away.

**Cause.** A read was timed until the loop came to it. Installing the pages before it now took longer, so the read seemed late, and voted against the disk.

**Fix.** The loop counts the time for which it works. A read that is late by no more than that casts no vote. Under 50 of about 26,000 pages then came from lenders, where 90% had.

**Wrong guesses.** The machine's load: the earlier build passed beside it. The scratch's encryption: a build with only that passed.
Holding the daemon to one core, or allowing 30 µs a page in place of 7, only delayed the slide.

A daemon with a real-time policy, as in that test, changes its core at nearly every such call: 33,000 times, against 70 before. That costs only speed.

# A long read waited for a stalled daemon

**Found** by the tester of indexes, as `long-read-waits-for-stalled-daemon`. It had no time limit.

**Cause.** It first told the node of its buffer, by a call that cannot be given up.

**Fix.** It asks on its stream first, and makes no note if the node is silent. A daemon that stops between the two still holds it up.

**Cost.** One round trip for each note.

**Test.** `test_a_reader_checks_the_seal_itself_while_its_daemon_stands_still` in `test_index_versions.py` fails on 0.4.0.

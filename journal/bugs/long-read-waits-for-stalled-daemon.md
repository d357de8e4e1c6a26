# A long read waited for a stalled daemon

**Found** by the tester of indexes, as `long-read-waits-for-stalled-daemon`. It had no time limit.

**Cause.** It first told the node of its buffer, by a call that cannot be given up.

**Fix.** It asks on its stream first, and makes no note if the node is silent. A daemon that stops between the two still holds it up.

Of a file that is no index, a process that fits now makes no note at all. One that is paged needs its daemon for the buffer anyway.

**Cost.** One round trip for each note. The report no longer advises sealing a file that was read before its process overflowed.

**Test.** `test_a_reader_checks_the_seal_itself_while_its_daemon_stands_still` in `test_index_versions.py` fails on 0.4.0, and `test_a_long_read_of_another_file_does_not_wait_for_the_daemon` without the second fix.

**Open.** A paged process's long read of another file still waits, even if its buffer is resident. The note serves only the advice to seal, but any way to ask whether the node is there needs either a descriptor in the program's table or the node itself.
`test_a_long_read_into_resident_memory_does_not_wait_for_the_daemon` is expected to fail.

# An unchanged index gave EIO

**Found** by the tester of programs, as `unchanged-index-gives-eio`. An `O_RDWR` open and a `chmod` cut a result short.

**Cause.** The node cannot tell those two from a mapped write whose mtime is put back, and the agent turned its doubt into EIO.

**Fix.** In doubt the reader compares what it has read: see [one version for each opening](../decisions/one-version-for-each-opening.md).

**Cost.** All that was read is read again.

**Test.** `test_a_named_indexs_reader_goes_on_if_the_content_stays` in `test_index_versions.py` fails on 0.4.0.

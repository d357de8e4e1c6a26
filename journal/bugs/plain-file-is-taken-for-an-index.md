# A file that is opened while the daemon is away passes for an index

`plain-file-is-taken-for-an-index` was found by the tester of the fixes to reads. It breaks R1 and J2. 0.4.0 gives EIO instead, unless the page cache has the file.

**How it shows.** A file has an outdated seal beside it, and is not named. A job opens it while the daemon is away. When somebody later appends to it, the job is ended.

**Cause.** Without an answer, `open_index` keeps any file that has a seal beside it, even if `tag_beside` has found that to be another version's.

**Test.** `test_a_file_with_an_outdated_seal_may_grow` in `test_unchanged_indexes.py`.

**Fix.** Without the node, only a named file or one with a seal of its version is kept as an index.

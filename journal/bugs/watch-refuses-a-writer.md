# The node's watch can refuse a writer of an index

`watch-refuses-a-writer` was found by the tester of the fixes to reads. It breaks I3, and 0.4.0 does not have it.

**How it shows.** While a job has an unsealed local index open, another program calls `chmod` and then opens it with `O_WRONLY | O_NONBLOCK`, as `truncate` does. 40 of 20,000 opens gave EAGAIN.

**Cause.** After each event that moves the ctime, `ChangeWatch` looks for a writer by taking a read lease for a moment.

**Test.** `test_a_writer_that_does_not_wait_can_open_an_index` in `test_unchanged_indexes.py`.

**Fix.** The thread only compares versions. A lease is taken only for a read, as in 0.4.0.

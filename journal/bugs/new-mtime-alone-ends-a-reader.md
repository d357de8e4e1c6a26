# `touch -m` ends the readers of an unsealed local index

**Now a part of** [a wider bug](harmless-change-ends-a-reader.md). What follows is the state of 0.5.0.

`new-mtime-alone-ends-a-reader` was found by the tester of clients, and is open. It breaks J7. 0.4.0 gives EIO after any `touch`.

**How it shows.** A job reads a file that `--index` names. After `touch` it goes on, but after `touch -m` it is ended: the file "has changed".

**Cause.** By the code: the kernel reports a new mtime without a new atime as `IN_MODIFY`, which `src/seal/change_watch.cc` takes for a write. The reader then does not compare what it has read.

**Test.** `test_a_reader_outlasts_touch`.

**Why it stays.** A write gives the same event and the same times. Comparing what has been read would let a job go on through a file that is half rewritten, which the node's word now prevents. A reader [goes on](touch-ends-a-servers-readers.md) only where it, or its node, has read the same bytes before.

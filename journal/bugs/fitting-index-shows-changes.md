# Fitting index shows changes

**Fixed.** Every mapping of an index is paged or gets a [checked copy](../decisions/checked-copies.md). Tests: `test_or_has_no_seal` and `test_checked_copies.py`. The rest is about the earlier fix, which is deleted.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW2, partly fixed.** In 0.4.0 a mapped local index that fits showed a writer's changes, with status 0, since the page cache serves it.

**Fix.** The node keeps a sealed one open (`LeftIndexes`). If its version has moved when a mapping ends, or the command, the node hashes the file, and ends the job unless it matches. The status waits for that.

[An image](../decisions/images-and-imports-by-default.md) for every such index would keep the whole promise, but has the heap of each job that fits paged. Ending the job on inotify's word lost, since `touch -m` looks the same.

The index has a record, so the next daemon goes on with it. If none comes, the holder cannot hash the file, and refuses the status after any new ctime.

**Cost.** Two descriptors and a look at the seal for each such file. After `touch` or a replacement, the job's end waits for one pass over it.

**What remains.** The job may act on new bytes before it is ended. It keeps status 0 if the index has no seal, if it was mapped under a daemon of 0.4.0, if the old content is put back, for a mapping that is too small to be told to the node, and for a part that went back to the kernel.
A write just after the last mapper has exited can end the job, if the node has not yet heard of the exit.

**Test.** `test_a_mapped_index_that_fits_is_written_to`, `test_or_its_mapper_exits_while_no_daemon_runs` and `test_or_keeps_its_content`.

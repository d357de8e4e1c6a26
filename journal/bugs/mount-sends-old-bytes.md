# `sendfile` from a mount gave old bytes

**Closed:** the content that a file had when it was opened is a right answer. `test_mount_versions.py` shows that [no opening mixes two versions](../decisions/mounts-refuse-in-doubt.md). What follows is the state of 0.5.0.

**How it showed.** Found by the tester of promises, as `promises/mount-sends-old-bytes`. Seconds after a rewrite, `read` gave EIO and `sendfile` the old content.

**Cause.** Only `read` asks for the attributes before it takes cached pages.

**Fix.** The mount looks at each open file ten times a second, and empties the kernel's cache when it has changed. That takes a mapping's pages too, so those that the file still has are given again, by their checksums.

**Test.** `test_sendfile_gives_no_old_bytes_and_a_mapping_no_new_ones`.

**What is left.** That tenth of a second is open: `test_sendfile_gives_no_old_bytes_just_after_a_write`. [mount-contents.md](../decisions/mount-contents.md) has the ways that would close it, and why they were not taken.

**An attempt.** With `FOPEN_DIRECT_IO` for every opening, and `FUSE_DIRECT_IO_ALLOW_MMAP`, that test passed. It was taken out, since it ends the kernel's cache, which the manual promises.
One run on a busy machine, with a file of 48 MiB that had been read before:

| | As it is | The attempt |
|---|---|---|
| Another read | 0.07 s, nothing from the node | 0.27 to 0.36 s, all of it |
| Another mapping | 0.07 to 0.09 s, nothing | 0.17 to 0.19 s, all of it |

Each `mmap` empties the cache, so one job's start would take the whole index from those that run. Without lenders, each of those reads goes to the file server. It also needs Linux 6.6, and leaves the lag of mappings.

**Why a cache always has it.** `sendfile` and a load from a mapping take a cached page with no request. So the page must be gone before the write returns, and the writer must wait for the mount. A writer on another machine cannot be made to.

**A second attempt** took a read lease on a local source, and emptied the cache before it let a writer in. That test passed, but only because it reads nothing between the writer's `open` and its `write`.
With a read there, the cache filled again and `sendfile` sent the old bytes. The writer's `open` also took 94 ms, and `truncate` failed with EAGAIN. It was taken out.

# A short read stopped the daemon's main thread

Found by the review of 0.2.0.

With its store's disk hung, a node answered nobody. The main thread submitted short reads itself, with `RWF_NOWAIT`, but ext4 reads a
file's extent tree inside `io_submit` all the same. On a disk that works, each such read held up every fault for a disk's time.

Batches are now submitted on two threads of their own, and their completions still come straight to the loop. That costs one wake-up for each
batch. Deleting the path would have been simpler, but it costs two for each read: see [quick-disks.md](../decisions/quick-disks.md). The new cost was not timed on a quick disk.

`TheLoopsThreadNeverWaitsInsideARead` makes the kernel wait inside the call, and fails without the fix.

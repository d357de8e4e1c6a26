# The cluster kept a server's half-built index

**Fixed:** [a node waits by its own clock, and the mtime counts for nothing](../decisions/evidence-from-file-servers.md). See `test_a_later_job_gets_the_last_store`. What follows is the state of 0.5.0.

**Found** by the tester of indexes, as `cluster-keeps-half-built-index-of-a-server`. Later jobs got a builder's first pass.

**Cause.** A store to a dirty page moves no time, and no client can see the mapping.

**Fix.** Linux cleans a page within about 35 s, after which a store moves the times again. So a server's unsealed file is shared only once its last write is a minute old.
The first fix took a file for finished once its ctime had moved on, so a builder that set the mode or the name between two passes still showed the bug.

That minute can mislead. So each opening also reads eight pages from the server, the first and the last among them, and their digests are part of the copy's name. Comparing all pages is the same as not sharing.

**What remains.** A job that opens the file during the build sees it half built. The old bug shows only if the last stores miss all eight pages, and the builder has set its mtime back, the server's clock is over 25 s behind, or it writes back later than a minute.
No client can rule that out without reading all of the file at each opening, since nothing else that it sees has changed.

**Cost.** Each opening in that minute reads the server itself for as long as it lasts, and `preload` waits. Every later opening takes eight reads of the server.

**Test.** `test_no_job_gets_what_an_earlier_one_read_of_a_half_built_index` and `test_a_later_job_gets_the_last_store`, in the guest. The latter fails on 0.4.0, and its last case is expected to fail.

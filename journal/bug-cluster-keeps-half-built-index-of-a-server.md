# The cluster kept a server's half-built index

**Found** by the tester of indexes, as `cluster-keeps-half-built-index-of-a-server`. Later jobs got a builder's first pass.

**Cause.** A store to a dirty page moves no time, and no client can see the mapping.

**Fix.** Linux cleans a page within about 35 s, after which a store moves the times again. So a server's unsealed file is shared only once its last write is a minute old, or its ctime has moved on without its mtime.

Comparing sample pages at each opening was not built, since it misses a second pass that changes few. Comparing all is the same as not sharing.

**What remains.** A job that opens the file during the build sees it half built. The old bug still shows if the builder renames the file or changes its mode between two passes, if the server's clock is over 25 s behind, or if it writes back later than a minute.

**Cost.** Each opening in that minute reads the server itself for as long as it lasts, and `preload` waits.

**Test.** `test_no_job_gets_what_an_earlier_one_read_of_a_half_built_index` in `tests/kernel/test_nfs.py`. It has not been run on 0.4.0.

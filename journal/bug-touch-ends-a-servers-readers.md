# `touch` ends the readers of a server's unsealed index

**Open.** It is the price of [giving no half-written file](bug-job-reads-a-half-written-file.md), and a part of KE4. Release 0.4.0 gave those readers EIO.

**Cause.** A client cannot tell `touch` from a writer that has not yet finished. A seal can, so sealed indexes are spared.
A local file system without a device of its own, such as Btrfs, counts as a server wherever the node's watch cannot tell, as after a restart.

**What failed.** Reading again all that the process has read proves nothing about the rest.

**Test.** `test_a_read_through_the_cache_of_fuse[touch]` is expected to fail.

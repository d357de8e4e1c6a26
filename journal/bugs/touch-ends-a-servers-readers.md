# `touch` ends the readers of a server's unsealed index

**Now a part of** [a wider bug](harmless-change-ends-a-reader.md). What follows is the state of 0.5.0.

**Partly fixed.** It is the price of [giving no half-written file](job-reads-a-half-written-file.md), and a part of KE4. Release 0.4.0 gave those readers EIO.

**Cause.** A client cannot tell `touch` from a writer that has not yet finished. A seal can, so sealed indexes are spared.
A local file system without a device of its own, such as Btrfs, counts as a server wherever the node's watch cannot tell, as after a restart.

The tester of reads found three more cases in the code, and ran none. One is a rewrite with the same bytes. One is an inherited descriptor with stale attributes while the daemon is away.
One is a file of the same size that is renamed over the index, on a FUSE server that has no inode numbers.

**What failed.** Reading again all that the process has read proves nothing about the rest.

**Fix.** Content now decides wherever the old content is known. A process that has read all of the file compares that. Any other keeps its old version, and compares each piece of the file with what the node gives of that version, from the cluster's copy or by its checksums.
So readers of an index that the cluster holds outlast `touch`.

**Cost.** Such a reader reads the server itself from then on.

**What is left.** It is ended at a part that the cluster lacks, or if its daemon is replaced. Nothing then knows what that part was, and a paused writer looks just like `touch`.

**Test.** `test_content_tells_touch_from_a_write` fails without the fix. `test_a_read_through_the_cache_of_fuse[touch]` is expected to fail.

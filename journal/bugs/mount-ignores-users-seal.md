# A mount ignored a user's seal

**How it showed.** Found by the tester of indexes, as `indexes/mount-ignores-users-seal`. A damaged page passed through a mount, where the same user's job got EIO.

**Cause.** The mount is root to its node, for whom that seal does not count. Without the node, it checked no seal at all (KW3).

**Fix.** The mount tells the node whose seal it shows, and itself checks each page that the node has not. The seals of root, the sealer and the file's owner count for all readers, since they share one cache, and an owner could deny them the file anyhow. Anybody else's counts for that user, whose open empties a cache that it has not checked.

**Test.** `test_a_damaged_page_of_a_sealed_file_gives_eio`.

**What is left.** While such a user has the file open, a reader for whom the seal does not count can put an unchecked page into the cache.

# The cache of FUSE had a replaced file's pages

**Narrowed.** Without a seal, a job can still get such pages, as a plain run does, by a descriptor that it has inherited through `exec` or a socket, or has opened while it had a record lock.

**How it showed.** A named index was replaced behind a FUSE server, soon after a restart of the daemon. A job that opened it 144 ms later read other bytes. That run's record does not say whether the descriptor was a duplicate. A test then showed the old file's bytes, with a daemon that is away.

**Cause.** The kernel has one cache for both files, and a descriptor of the old one fills it. Without its daemon, the agent read through that cache and believed an unchanged status.

**Fix.** On FUSE, CIFS and 9p, only the node gives an unsealed index's bytes, since it reads past that cache. The reader waits for an absent daemon, for up to 150 s. It is ended after that.

Waiting so on a full node ended a correct job in `test_so_is_one_on_a_server`. There the agent now opens the file anew for each piece, reads it with `O_DIRECT`, and then finds the status unchanged. That is three more round trips, and a process that has since taken a record lock is ended.
It sets the flag after opening: `mirror_fs.py` passed it on to its own file, and then failed every read.

A duplicate takes its original's opening over at once. Examining it at its first read would be too late, since the name may be another file's by then.

**Why an inherited descriptor stays open.** Its status, its path and any new opening of it are those of whichever file has the name. Only its own reads reach its file, and they go through the shared cache.

| Way | Why it was not built |
|---|---|
| Set `O_DIRECT` on it | That gives the right bytes. But every process that shares the descriptor sees the flag, and each small read becomes a round trip to the server, without reading ahead. |
| Compare each read with the node's copy of the named file | It would end a correct reader of the old file, and still pass one that gets only the new file's pages. |
| Tell the next program what its descriptors were opened as | It covers a shell inside the job, and not `pagelend run PROGRAM <index`. |

The program gets what it would without pagelend, and the manual says that such a descriptor is no index. A seal closes the case.

**Tests.** `test_nor_does_an_old_descriptor_feed_a_new_one`, `test_nor_a_duplicate_of_a_new_one` and `test_nor_one_that_the_node_has_no_room_for`.

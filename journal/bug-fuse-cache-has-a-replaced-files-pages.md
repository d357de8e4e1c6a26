# The cache of FUSE had a replaced file's pages

**Narrowed.** Without a seal, a job can still get such pages, as a plain run does: by a duplicated or inherited descriptor, or if the node has no room for the file or refuses it.

**How it showed.** A named index was replaced behind a FUSE server, soon after a restart of the daemon. A job that opened it 144 ms later read other bytes. That run's record does not say whether the descriptor was a duplicate. A test then showed the old file's bytes, with a daemon that is away.

**Cause.** The kernel has one cache for both files, and a descriptor of the old one fills it. Without its daemon, the agent read through that cache and believed an unchanged status.

**Fix.** On FUSE, CIFS and 9p, only the node gives an unsealed index's bytes, since it reads past that cache. The reader waits for an absent daemon, for up to 150 s. It is ended after that. Doing so on a full node too ended a correct job in `test_so_is_one_on_a_server`.

**Test.** `test_nor_does_an_old_descriptor_feed_a_new_one`.

# FLUSH succeeded on a volume whose sync had failed as it was opened

Found by the check of the promises. A daemon died between writing a root and syncing it, and the next one's sync failed. The volume was read-only, but
FLUSH asked only whether one of its own commits had failed, and so confirmed writes that no sync had covered. The next client also had it loaded again, which trusted a second sync.

Any failed sync of a volume's file now fails its flushes and writes with EIO until the node restarts, the one at the node's start included. The cost is that
restart, where a reconnection used to do. `test_a_sync_that_fails_as_a_volume_is_opened_fails_its_flushes` shows it. No lost write was seen.

# A mount failed under `subtree_check`

**How it showed.** Found by the tester of NFS, as `nfs/mount-fails-under-subtree-check`. A user got ESTALE for each file in their private folder.

**Cause.** The mount asked for an open file's status as root, who is nobody there.

**Fix.** It asks a server as the opener.

**Test.** `test_a_private_source_is_mounted_and_read_under_subtree_check`, in the guest.

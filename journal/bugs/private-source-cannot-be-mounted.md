# A source in a group's folder could not be mounted

**How it showed.** Found by the tester of NFS, as `nfs/private-source-cannot-be-mounted`. Under `root_squash`, `mount` said "Permission denied".

**Cause.** It resolved the source as root.

**Fix.** It resolves as much as root can, and takes the rest as written.

**Test.** `test_a_private_source_is_mounted_and_read_under_subtree_check`, in the guest.

# A mount gave ESTALE for a folder that was built again

**How it showed.** Found by the tester of NFS, as `nfs/mount-gives-estale-for-a-rebuilt-folder`. That lasted for about 30 s, while the source worked.

**Cause.** `O_PATH` believes the client's cached names, and `statx` of a descriptor looks none up again.

**Fix.** After ESTALE the mount asks by name, which does, and tries again.

**Test.** `test_a_mount_opens_a_folder_that_was_built_again`, in the guest.

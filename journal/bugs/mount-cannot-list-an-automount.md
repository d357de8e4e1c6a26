# A mount could not list an automount

**How it showed.** Found by the tester of indexes, as `indexes/mount-cannot-list-an-automount`. A file system below an NFS export gave ENODEV.

**Cause.** `O_PATH` alone triggers no automount.

**Fix.** Each look-up tries `O_DIRECTORY` first.

**Test.** `test_a_mount_lists_a_file_system_below_the_export`, in the guest.

**Cost.** `ls -l` of the folder above mounts it too.

# A replacement on NFS gave EIO in a mount on that machine

**How it showed.** Found by the tester who checked what the code assumes of FUSE and NFS, as `review/nfs-replacement-here-gives-mount-eio`. The client gives an open file a hidden name, so its ctime moves and its links stay.

**Cause.** A new ctime needed a new mode, owner or count of links as its reason.

**Fix.** Content decides. See [mount-contents.md](../decisions/mount-contents.md).

**Test.** `test_a_mounts_reader_outlasts_a_replacement`, in the guest.

The same test has the mount's half of `review/nfs-replacement-stops-readers`. An NFSv3 server gives ESTALE for a file that another machine has replaced. The mount now takes that for a removal, and goes on with the cluster's pages.

# A mount reads with the rights of a user who has left

`mount-proves-as-the-first-opener` was found by the tester of clients. It broke I10, and "its mode changes: reads go on". It was not tried on 0.4.0, which has no shared `Content`.

**How it shows.** Another user opens an unsealed file on NFS through a mount, its owner opens it too, and the first exits. After `chmod 600`, the owner's reads get EACCES, and their mappings SIGBUS.
They go on if the owner was the first, if the file is sealed, or on the source.

**Cause.** `Content` (`src/files/mount/content.cc`) keeps its first opener's descriptor, and `prove` reads through that. The server judges each read by that opener's rights.

**Fix.** A proof reads through the descriptor of the opening that needs it.

**Test.** `test_its_owner_reads_on_when_others_may_no_longer_read_a_file`, in the guest.

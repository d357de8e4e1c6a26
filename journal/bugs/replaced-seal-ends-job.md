# A seal that was replaced on a file server ended jobs

**How it showed.** The review of 0.2.0 found it by reading. An NFS server forgets a file that another machine has removed, so sealing an unchanged index again,
as after `chmod`, makes the old seal unreadable. Without a lease, the next page from disk then ended every job that mapped the index.

**Fix.** The node has each group's digest in memory. Where the seal does not give a group's page digests, it reads the group from the file and makes them
again. An import changes over to [its copy](heap-depends-on-file.md).

**Test.** `test_a_mapper_outlives_a_seal_that_its_server_no_longer_gives`, which empties the seal behind FUSE. It has not been tried on NFS.

**Cost.** From then on, each page from disk takes reading and hashing a megabyte.

**KE9, fixed.** A daemon that took the job over read the groups' digests from the old seal too, and ended the job if that had gone. It now makes them from the file, and believes them if they give the fingerprint in its records.
The first page from disk waits for that pass over the whole file. Test: `test_a_mapper_outlives_a_lost_seal_and_a_restart`.

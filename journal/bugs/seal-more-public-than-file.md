# A user who was denied a file could read its seal

Found by the review of 0.2.0.

A seal confirms any guess of a page's content. If the file was readable by others, the seal got mode 644 without a look at the group or
the access list, either of which can shut somebody out.

The seal now always gets the file's group, list and rights to read. If it cannot, and the file is not open to all, only its owner can read
it. The list is copied without its rights to write: before, those held until the `fchmod` that followed.

`test_a_seal_has_the_readers_of_its_file` fails without the fix. Seals of earlier releases keep their mode until they are removed and made again.

**NFSv4.** A tester of the operator's tools saw, by reading, that its lists were ignored. They are another attribute, and the mode does not show an entry that denies one user.
The seal is now for its owner alone if the file has such an entry, or if the file is not public and the seal has inherited an entry that the file lacks. The list is not
copied, since servers differ in what `chmod` then does to it. So where the daemon cannot open that seal either, other users' jobs do not share the file.

`test_a_seal_has_no_reader_that_an_nfs4_list_shuts_out` fails without the fix. It serves the lists through FUSE. No real NFS server was tried.

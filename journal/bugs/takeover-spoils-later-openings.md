# A take-over spoils later openings in a mount

**How it showed.** Found by the tester of the fixes to mounts. A program has an unsealed file of a server open while one `page-mount` process is killed. Another opens it afterwards, and gets EIO once the file's mode changes. In 0.4.0 it reads on.

**Cause.** The checksums of what readers had been given died with the server. So `Content::inherit` ruled out any proof for as long as that content was open, and later openers joined it.

**A first fix** gave later openers a twin inode. A file that is bound elsewhere, or has a mount on top, can get none, and the earlier reader still got EIO.

**Fixed.** The checksums are in the ledger, where each is stored before its page is given. The next server takes over those of all open files, and can prove what the dead one could. The twin for this case has gone.

**Cost.** The ledger takes 4.4 GB more address space. It has room for the checksums of 4 TiB, after which reads fail. Their memory is used again, but goes back to the system only with the mount.

A local file without a seal still gives EIO if its ctime alone moves during the take-over, or in the tenth of a second before. No watch then says that it was not written.

**Tests.** `test_an_opening_from_after_a_take_over_outlasts_a_new_mode`, `test_a_bound_files_readers_outlast_a_take_over_and_a_new_mode` and `test_the_next_server_knows_what_a_reader_was_given`.

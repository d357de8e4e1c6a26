# A bound file of a mount went stale

**How it showed.** Found by the tester who checked what the code assumes of FUSE and NFS, as `review/bound-file-of-a-mount-goes-stale`. A file that was bound into a container gave ESTALE once its source had got a hard link. KE8 is the same for any open while the source is written.

**Cause.** An open of a changed file gave ESTALE, for a new look-up. A bound file never gets one, and others get only one.

**Fix.** An inode that nobody has open takes the file's present content. The second try of an open gets an inode of its own. At first it went past the cache instead, and the round `changing-mounts` showed its `mmap` failing. A bound file shares the cache if the file still has all that was given, and otherwise goes past it. The checker of promises no longer excuses ESTALE. See [mount-contents.md](../decisions/mount-contents.md).

**Test.** `test_a_bound_file_follows_its_source` and `test_a_file_that_keeps_changing_can_always_be_opened`.

**A lost name** still gave ESTALE, unless somebody had the file open. Holding every file would keep removed ones on the disk, and their folders on NFS.
So `BoundFiles` holds just those that some mount table shows as bound, and lets go when none does. `test_a_bound_file_outlasts_its_name` shows both.

**Cost.** While files are bound, and for 10 s after a file was looked up or opened, a thread searches the tables. That takes about a hundredth of one core.

**What is left.** Binding sends only a look-up, and the search follows it by 0.1 to 3 s. A name that goes before that still gives ESTALE. So does one that goes before the first open after a take-over, or had gone before it.
`test_a_bound_file_outlasts_its_name_and_a_kill` is expected to fail.

**Another case.** A bound file also gives ESTALE if it has changed, or has only been touched, while an earlier opening of it lasts. [Its one cache is that opening's](../decisions/mounts-refuse-in-doubt.md).

# A replacement with a backup gave EIO in a mount

**How it showed.** Found by the tester of indexes, as `indexes/replacement-with-backup-gives-mount-eio`. `ln index old; mv new index` gave the readers EIO, even under a seal. KE5 is the same for `touch` and for renaming the open file.

**Cause.** A new ctime needed a new mode, owner or count of links as its reason.

**Fix.** Content decides. See [mount-contents.md](mount-contents.md).

**Test.** `test_a_reader_goes_on_while_the_content_stays`, `test_a_sealed_files_reader_outlasts_a_touch_and_a_kill` and `test_pages_that_were_read_outlast_a_touch_without_a_seal`.

**What is left.** After `touch` of an unsealed file, a page that was never read gives EIO. There is nothing to compare it with.

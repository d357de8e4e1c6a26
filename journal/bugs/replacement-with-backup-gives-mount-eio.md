# A replacement with a backup gave EIO in a mount

**How it showed.** Found by the tester of indexes, as `indexes/replacement-with-backup-gives-mount-eio`. `ln index old; mv new index` gave the readers EIO, even under a seal. KE5 is the same for `touch` and for renaming the open file.

**Cause.** A new ctime needed a new mode, owner or count of links as its reason.

**Fix.** Content decides. See [mount-contents.md](../decisions/mount-contents.md).

**Test.** `test_a_reader_goes_on_while_the_content_stays`, `test_a_sealed_files_reader_outlasts_a_touch_and_a_kill` and `test_pages_that_were_read_outlast_a_touch_without_a_seal`.

**`touch` without a seal.** At first a page that was never read gave EIO, since there is nothing to compare it with. But if the file is at rest and still has all that was given, its readers have seen only the present version, and go on. Jobs have the same rule.
By reading, a page that was fetched just before a write could join the version that such a proof then accepted. It is now read again after the proof. No test reaches that moment.

**What is left.** An unsealed file that is touched while it is open for writing, or again and again, still gives EIO. So does one that is touched before any of it has been read: the checker of promises holds an opening to its content, and nothing would tell a whole rewrite.

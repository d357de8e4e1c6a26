# A mount's listing left files out

**How it showed.** Found by the tester of indexes, as `indexes/mount-lists-a-folder-wrongly`. On an overlay, 100 untouched files were missing once 100 others had been removed. `indexes/listing-a-mount-kills-sshfs` has the same cause.

**Cause.** Each READDIR opened the folder anew, and used the offset of another opening.

**Fix.** A handle keeps its opening. After a kill of the server, the next one reads from the start before it seeks. If the folder has also changed, and its offsets may be positions, it gives EIO.

**Test.** `test_a_listing_has_every_file_that_stayed`.

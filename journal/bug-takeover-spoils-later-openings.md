# A take-over spoils later openings in a mount

**How it showed.** Found by the tester of the fixes to mounts. A program has an unsealed file of a server open while one `page-mount` process is killed. Another opens it afterwards, and gets EIO once the file's mode changes. In 0.4.0 it reads on.

**Cause.** `Content::inherit` rules out any proof for as long as that content is open, and later openers join it. The new server has emptied the kernel's cache, and has the checksums of all that they were given.

**Fix.** None yet.

**Test.** `test_an_opening_from_after_a_take_over_outlasts_a_new_mode`.

# A take-over spoils later openings in a mount

**How it showed.** Found by the tester of the fixes to mounts. A program has an unsealed file of a server open while one `page-mount` process is killed. Another opens it afterwards, and gets EIO once the file's mode changes. In 0.4.0 it reads on.

**Cause.** `Content::inherit` rules out any proof for as long as that content is open, and later openers join it. The new server has emptied the kernel's cache, and has the checksums of all that they were given.

**Fix.** A look-up gives later openers a twin inode, with a content of their own. Allowing a proof in the shared one was rejected: the earlier reader could then map pages that do not fit those which the dead server gave it.

**Cost.** Such a file may be cached twice until the earlier reader closes it.

**What is left.** A file that is bound elsewhere, or has a mount on top, gets no twin. Its later openers still share the earlier reader's EIO.

**Test.** `test_an_opening_from_after_a_take_over_outlasts_a_new_mode`.

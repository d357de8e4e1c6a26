# `sendfile` from a mount gave old bytes

**How it showed.** Found by the tester of promises, as `promises/mount-sends-old-bytes`. Seconds after a rewrite, `read` gave EIO and `sendfile` the old content.

**Cause.** Only `read` asks for the attributes before it takes cached pages.

**Fix.** The mount looks at each open file ten times a second, and empties the kernel's cache when it has changed. That takes a mapping's pages too, so those that the file still has are given again, by their checksums.

**Test.** `test_sendfile_gives_no_old_bytes_and_a_mapping_no_new_ones`.

**What is left.** That tenth of a second is open: `test_sendfile_gives_no_old_bytes_just_after_a_write`. [mount-contents.md](mount-contents.md) has the ways that would close it, and why they were not taken.

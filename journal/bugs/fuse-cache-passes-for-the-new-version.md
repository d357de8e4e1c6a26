# The cache of FUSE passes for the new version

**Fixed:** [an opening never changes its version](../decisions/openings-keep-their-version.md), so nothing is read again. `test_a_change_to_a_page_that_another_has_mapped` passes. What follows is the state of 0.5.0.

Found by the tester of reads, whose control for another bug failed too.

**Partly fixed.** A job read an unsealed index on FUSE while it was written on the server. `cp` had the old start, the new end and status 0. Release 0.4.0 gives EIO.

**Cause.** A reader goes on with a new version if that has all that it has read. On FUSE the node does not open a file again once its times have moved, so the process reads the file itself.
It got its own old pages from the kernel's cache, which a new mtime drops only if the server has asked for that. With `direct_io` the job was ended.

**Fix.** The process drops the file's cached pages first, as a mount does.

**What remains.** The kernel keeps pages that some process has mapped, so a change to those alone could still pass.

**Test.** `test_a_read_through_the_cache_of_fuse`.

**Test of what remains.** `test_a_change_to_a_page_that_another_has_mapped`. The job must have read all of the file before. Otherwise it is ended at the first part that is new to it.

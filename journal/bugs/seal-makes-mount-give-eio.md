# A stale seal made `chmod` give EIO in a mount

**How it showed.** Found by the tester of indexes, as `indexes/seal-makes-mount-give-eio`. A server's file had been sealed and then updated. Its readers got EIO after `chmod`.

**Cause.** The mount asked whether a seal could be opened, and not whether it counts.

**Fix.** The node's refusal of a page is final only while the file has the version that the node opened. Otherwise the mount reads the source, and judges by content. See [mount-contents.md](../decisions/mount-contents.md).

**Test.** `test_a_servers_new_ctime_is_judged_by_content`.

# A new mode hid a rewrite from a mount

**How it showed.** Found by the tester of indexes, as `indexes/chmod-hides-a-rewrite-from-mount`. After `cp -p` with the same mtime and another mode, an open file went on giving the old bytes.

**Cause.** A new mode, owner or count of links excused every later ctime.

**Fix.** No status excuses anything. See [mount-contents.md](../decisions/mount-contents.md).

**Test.** `test_a_new_mode_does_not_excuse_cached_bytes` and `test_a_servers_new_ctime_is_judged_by_content`.

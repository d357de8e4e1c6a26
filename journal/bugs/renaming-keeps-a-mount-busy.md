# A renaming keeps an unused mount busy

**`renaming-keeps-a-mount-busy`, fixed.** Found by the tester of [the fix of `getcwd`](mount-gives-a-wrong-working-folder.md), which caused it. No release had it.

**How it showed.** After a program had worked in `db` and ended, `mv db old; umount TARGET` said "target is busy" in 6 of 40 runs.

**Cause.** The mount's own look-ups went through its target.

**Fix.** They go through a detached copy of the mount, from `open_tree`. Then none of 40 runs failed. The target is still busy during that one call, and for all the look-ups on a kernel without it.

**Test.** `test_following_a_renaming_does_not_keep_the_mount_busy`.

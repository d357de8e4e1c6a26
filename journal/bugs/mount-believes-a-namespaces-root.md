# A mount believed the capabilities of a user namespace

**How it showed.** Found by the tester of indexes, as `indexes/mount-believes-a-namespaces-root`. Under `unshare --map-root-user`, root read another user's file of mode 600.

**Cause.** User 0's capabilities counted in any namespace.

**Fix.** They count only in the mount's own.

**Test.** `test_root_of_a_user_namespace_gains_nothing`.

**Cost.** Such a root has no power over the files of other users whom its namespace maps, as it has in the source.

# The upgrade's check passes if it cannot fork

**Open,** and without a test. Seen once, while a machine had run out of process ids.

`packaging/debian/preinst` asks the installed program for its version, and lets the upgrade go on if that fails, so that a broken installation can be replaced.
It cannot tell that from a failure to fork. Jobs of 0.5.0 that are still running are then not noticed.

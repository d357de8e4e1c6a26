# A `create --strict` that fails on full witnesses stops the strict volumes that worked

This was `failed-create-silences-full-witnesses`.

**How it showed.** The tester of the fixes to volumes filled the disks of two witnesses of 32 strict volumes, whose notes take exactly one block. The volumes went on saving. After a further `create --strict` had failed, both witnesses were silent and a connection was refused. With 31 volumes, all works.

**Cause.** `RecordFile` keeps a place that it could not write among its changes, so every later write fails with it. `try_room` adds such a place on each node that is surveyed, chosen or not.

**Fix.** A trial of room is made with the very sync that its answer waits for, and is not repeated.

**Test.** `test_a_failed_create_leaves_other_strict_volumes_their_witnesses` in `tests/system/volume/test_volume_upkeep.py`.

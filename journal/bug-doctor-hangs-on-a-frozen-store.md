# `doctor` hangs on a frozen store

`doctor-hangs-on-a-frozen-store` is open. It breaks the promise that `doctor` checks the store, says what to fix and exits with 1.

**How it showed.** The tester of the operator's tools froze a node's store, on ext4 and on XFS. The node went on answering, but `doctor` waited until the thaw, with no word about the store.

**Cause.** `check_store` creates a temporary file there, with no deadline. The earlier findings are not flushed, so a pipe or a file does not get those either.

**A possible fix.** Probe in a child that holds none of the output's descriptors, and report a problem after a few seconds.

**Test.** `test_the_doctor_names_a_frozen_store` failed 3 times of 3. Without the freeze, `doctor` reports on the store and ends.

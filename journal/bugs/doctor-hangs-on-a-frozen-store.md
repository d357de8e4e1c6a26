# `doctor` hung on a frozen store

`doctor-hangs-on-a-frozen-store` broke the promise that `doctor` checks the store, says what to fix and exits with 1.

**How it showed.** The tester of the operator's tools froze a node's store, on ext4 and on XFS. The node went on answering, but `doctor` waited until the thaw, with no word about the store.

**Cause.** `check_store` creates a temporary file there, with no deadline. The earlier findings are not flushed, so a pipe or a file does not get those either.

**Fix.** A child without the output's descriptors looks at the store, and gets 10 s. Each finding is flushed. A shorter time would report a disk that is only busy.

**Test.** `test_the_doctor_names_a_frozen_store`. It used to wait 10 s for any word about the store. It now requires that `doctor` names the problem, closes its output and exits, all while the store is frozen.

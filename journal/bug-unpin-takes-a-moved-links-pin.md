# Unpinning a link's old target removes the link's pin

**How it showed.** Found by the tester of the fixes to mounts. `current` is pinned. `ln -sfn new current; pagelend preload --unpin old` removes that pin too, so the new release is never pinned. With three seconds between the two commands it stays.

**Cause.** `PinnedIndexes::remove_own` also goes by `real_path`, which is where the link led at the last review, up to two seconds ago.

**Fix.** None yet.

**Test.** `test_a_links_pin_outlasts_that_of_its_old_target`.

# Unpinning a link's old target removes the link's pin

**How it showed.** Found by the tester of the fixes to mounts. `current` is pinned. `ln -sfn new current; pagelend preload --unpin old` removes that pin too, so the new release is never pinned. With three seconds between the two commands it stays.

**Cause.** `PinnedIndexes::remove_own` also goes by `real_path`, which is where the link led at the last review, up to two seconds ago.

**Fix.** A pin that matches only by `real_path` has its links followed anew, off the loop, and the node answers once that is done. A link that is out of reach counts as it last led.

**Cost.** Such an unpinning takes one more round of 0.2 s. If the link's server hangs, the command gives up after 10 s, and that pin goes when the server answers. Unpinning by the pin's own path waits for nothing.

**Test.** `test_a_links_pin_outlasts_that_of_its_old_target`.

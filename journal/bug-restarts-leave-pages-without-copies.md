# A rolling restart leaves pages without second copies

**Open.** Found by the tester of the record. It breaks C3.

**How it showed.** Four racks have 40% of their memory in use. Every daemon is restarted in turn, with no drain, and a rack is lost 12 s after the last. In 5 runs of 8, 15% to 47% of its pages were read from disk. Without the restarts that was at most 2%, in two runs. Longer waits were not tried.

**Cause.** Untraced. One guess is that pages gather in the owners' racks, which then have no room for stripes, as with [three racks](bug-three-racks-lose-pages-at-60-percent.md).

**Test.** `test_second_copies_are_made_again_after_a_rolling_restart` is expected to fail. It showed the bug in 4 runs of 6.

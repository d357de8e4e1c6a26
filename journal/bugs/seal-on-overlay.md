# A changed file kept its seal on an overlay

Found by the review of 0.2.0.

A new job got a file's old content from lenders. A seal goes by the ctime, and on overlayfs a write through a mapping can leave that in
two ways: the sealer's lease does not see a mapping that exists already, and the upper layer may be a tmpfs.

The sealer now refuses a file on an overlay, and a node ignores a seal there, with a note in the job's report. A seal that was made
below the overlay would be sound, but nothing tells it from one that an earlier release made through the overlay.

The cost: no file on an overlay is paged. Bind the index's folder into the container.
`test_nothing_on_an_overlay_is_sealed` and `test_a_seal_that_shows_through_an_overlay_is_ignored` fail without the fix.

# A torn root beside a damaged one lost the volume

**Closed in 0.6.0.** A volume gets format version 3 with its first commit, and 0.4.0 cannot have written such a file, so its draft is never old, and the volume opens read-only from it. `test_a_volume_opens_though_nothing_is_left_of_a_torn_and_a_damaged_root` passes. See [volume-format-3](../decisions/volume-format-3.md). What follows is the state of 0.5.0.

**How it showed.** The manual admitted it, as KW28. `AnUnreadableMainRootLosesNothingAfterACrashInACommit` met it once the reserve had changed the order of its random delays. It had passed by luck.

**Cause.** While one root is being written, the other is the only one.

**Fix.** A commit also writes its root to a third slot, with its data and before the first sync. That draft is used if neither root is whole, and what is left of one has its checksum or its pointers. Without that check, a draft from before a stay on 0.4.0 would revive old data.

**Cost.** 8 KiB more for each commit, and no further sync.

**What remains.** If the crash leaves nothing of the new root in the torn slot, and the other root is damaged too, the volume is still unusable.
That file can equal, bit for bit, one that 0.4.0 has trimmed since the draft was written, and whose roots were then both damaged. There the draft has older data, so the file alone cannot decide.
`test_a_volume_opens_though_nothing_is_left_of_a_torn_and_a_damaged_root` is expected to fail.

**Test.** `ADamagedMainRootLosesNothingBesideASpareThatACrashHasTorn`, and the test above, which failed without the fix.

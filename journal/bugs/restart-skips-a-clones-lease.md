# A restarted node confirms a flush while its clone may still read

This was `restart-skips-a-clones-lease`.

**How it showed.** The tester of the fixes to volumes killed a node whose strict volume had a commit that no witness had noted. A clone from before that commit then served a client. The first node restarted and confirmed a FLUSH, and the clone gave the older data for 0.2 s more. With the node paused instead of killed, it gave none.

**Cause.** Only commits wait for the leases of earlier terms. A commit that is found on the disk is noted by the claim itself, and a FLUSH then has nothing to wait for.

**Fix.** A claim that finds its own commit without a note completes no round until the earlier leases have ended. So the first connection after such a restart waits 0.6 s. Doing that for every claim was rejected: two running twins would take the term from each other before either had served.

**A second restart** within that same 0.55 s found the note, and did not wait. Now no daemon serves a strict volume in the first 0.55 s after it has found it. A lease from before the note has ended by then. Later claims do not wait, so twins still settle.
`QuorumTest.ARestartOutlastsTheLeasesThatBeganBeforeItsLastNote` fails without that. Two restarts of real nodes did not show it.

**Test.** `test_a_flush_after_a_restart_outlasts_a_clones_lease` in `tests/system/volume/test_volume_leases_and_shares.py`.

# A rolling restart leaves pages without second copies

**Fixed.** Found by the tester of the record. It breaks C3.

**How it showed.** Four racks have 40% of their memory in use. Every daemon is restarted in turn, with no drain, and a rack is lost 12 s after the last. In 5 runs of 8, 15% to 47% of its pages were read from disk. Without the restarts that was at most 2%, in two runs.

**Cause.** After the restarts a rack with no job hosts pages too, and its lenders draw their mirrors from the owners' racks, which are nearly full. Replicas count as free memory, so a node that is full of them is drawn like one that has room.
Such a mirror was kept if its free memory, replicas included, was four times its part. So nothing changed from 2.5 s on: 102 to 113 MiB of copies for 115 to 118 MiB of pages, while another rack was half empty. Our guess, that stripes had no room, was wrong: these were whole copies.

**Fix.** A lender counts the pages that belong to each mirror. While a full one lacks a 32nd of them, or a quarter if it keeps stripes, the lender asks one other node a second how many it would take. If that is twice the part, the node gets the place.
The question is the empty `ReplicaChanges` that keeps a mirror alive, so nodes of 0.4.0 answer it.

**Cost.** Three small messages a second for each such mirror. The part has no copies while it is sent anew.

**Tests.** `AFullMirrorHandsItsPlaceToANodeWithRoom`, and `test_second_copies_are_made_again_after_a_rolling_restart`. Without the fix the second failed in 2 runs of 3. With it, at most 4 of 1,077 to 2,259 pages came from disk in three runs, and six more passed.

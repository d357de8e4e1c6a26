# A deletion that was cut short made an old copy the newest

A tester who had not written [strict volumes](../decisions/strict-volumes.md) found both of these by reading, and then showed them on local nodes.

## Old data after `volume delete`

A node came back on a snapshot, and its strict volume was refused as `outdated`. The tester ran `volume delete` and killed the node after the witnesses' second write. After a restart the volume was `ok`, and gave the old data.
A cut at that moment did the same without a restart. The ordinary checks hide it unless their witnesses missed the later writes.

Deletion was built on `accept-loss`: overrule the witnesses, so as to learn that enough of them answer, and then tell them of the deletion. But to overrule is to have this copy noted as the newest. Between the two notes, the old copy was the volume.
A second `delete` after one that had failed did it again. The proof has one line for deletion, "it is a note", and the storm never deletes.

Now a copy that the witnesses contradict goes from its claim straight to the note of deletion. The claim has already shown that enough answer. Refusing to delete an outdated volume would have been shorter, but the manual offers deletion as a way out.
`NeverMakesAnOldCopyTheNewestByADeletionThatIsCutShort` cuts the node off, or kills it, at each 2 ms of two deletions.

## A waiting volume took the other volumes' buffers

A changed node of a volume's map counts against the node's write buffers until its commit begins. A strict volume begins none while its witnesses are silent, so writes to 500 regions kept all the buffers of a node of 64 MiB for the whole cut.
An ordinary volume beside it then committed every few writes, and fell from 17,000 random writes a second to 103 on `hdd`.

The changed nodes of all strict volumes now get three quarters of the buffers, and a volume that waits for its witnesses stops at half. The second limit alone would come too late, since a busy volume fills the buffers during its last commit.
Leaving their nodes out of the count would let each of 64 volumes take as much again.

| Limit | Random writes a second to a strict volume of 4 GiB, with no cut (three runs) | To the other volume in a cut (one run) |
|---|---|---|
| None | 7,800 to 8,100 | 103 |
| Half | 4,800 to 5,600 | 8,000 |
| Three quarters | 7,900 to 8,000 | 3,000 |

So the pair costs nothing without a cut, and in one it gives the second row or the third, by how busy the strict volume was.

# Snapshot revives a namesake

**Closed in 0.6.0.** A URI names its volume's id, and `test_a_snapshot_has_an_ordinary_volume_of_a_strict_ones_name` passes. The proof below overlooked the client, which knows the one fact that the snapshot lacks. A URI without an id still means whichever volume has the name. See [volume-format-3](../decisions/volume-format-3.md). What follows is the state of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW26, open.** A snapshot brings back an earlier volume of the same name, if that was lost or ordinary. Only the ordinary checks relate namesakes. Expected to fail: `test_a_snapshot_has_an_ordinary_volume_of_a_strict_ones_name`.

**An ordinary namesake cannot be refused.** The snapshot was taken before the strict volume existed, so none of its bits tells of that. While witnesses are silent, it reads the same as a machine that has merely restarted with an ordinary volume,
which [must be served](old-disk.md#why-a-snapshot-of-the-whole-machine-must-be-served).

**A lost strict one** is confirmed by its own witnesses, who were named only in the lost file. To be sure of telling them, `create` would need an answer from every node that has ever been in the cluster. So it would fail while any is down.

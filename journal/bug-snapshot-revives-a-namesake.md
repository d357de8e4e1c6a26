# Snapshot revives a namesake

Found by reading the manual and journal of 0.4.0 against its promises.

**KW26, open.** A snapshot brings back an earlier volume of the same name, if that was lost or ordinary. Only the ordinary checks relate namesakes. Expected to fail: `test_a_snapshot_has_an_ordinary_volume_of_a_strict_ones_name`.

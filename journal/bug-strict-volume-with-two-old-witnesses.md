# Strict volume with two old witnesses

Found by reading the manual and journal of 0.4.0 against its promises.

**KW24, open.** A strict volume serves old data if two witnesses go back to old disks with it, or after `--force`. The quorum allows one. Nothing can tell a restore of all. Expected to fail: `test_two_witnesses_go_back_to_old_disks_with_the_volume`.

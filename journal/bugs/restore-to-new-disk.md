# A volume that was restored to a new disk kept its node from starting

Found by a tester of the operator's tools, who followed the manual's steps for a restore.

**Cause.** A node takes only a folder that is empty or has its lock file, since it changes the folder's mode. A backup of volumes has no lock file.

**Fix.** A folder with nothing but volumes' files counts as the node's too. `test_a_node_starts_on_a_new_disk_to_which_a_volume_was_restored` fails without that. There is no cost.

The same tester moved the store with only the node stopped. `pagelend-swap` outlives the node and keeps files there, so the next job that needed more of them was ended, with a message.
The manual had not said to stop it too, and now does. The service was not changed: a store that goes to another disk cannot take its open files along.

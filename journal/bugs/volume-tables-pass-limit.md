# Volumes of different runs took a node far over its memory

Found by a tester of the operator's tools. Eight volumes were each filled to the limit of regions, with a restart in between, and then all were read. A node of 32 MiB had 143 MiB, and `status` showed no excess.

Only writes checked the limit, and only against the volumes that were open. Opening checked nothing, no volume was ever closed, and tables beyond half of the memory were not counted.

To open a volume that does not fit, the node now closes volumes that have no client and nothing under way. It waits for those that are still saving or cleaning. If those in use leave no room, the client is refused, and
`volume list` says why. Letting it in as an excess was rejected: now that volumes are closed, one user could fill 64 of them without any restart, and then open all. The refusal begins an eighth over the limit, which is as far as
concurrent writes can pass it, so volumes that were open together fit again. A volume that passes the limit alone still opens, and the rest of its tables show as an excess.

`test_volumes_of_different_runs_take_turns_in_the_nodes_memory` and `test_a_volume_of_a_larger_node_opens_and_its_tables_show_as_an_excess` fail without the fix.

A closed volume's map is read again for its next client. Closing frees all tables in one turn of the loop. A map is read before it is known to fit, which takes about a quarter of its tables for that time, uncounted.

**Writes closed nothing.** A volume without clients kept its tables, and another's writes to new regions got ENOSPC until a restart. This was found by reading. Such a write now waits until idle volumes are closed, or a deleted one's tables are gone.
`test_a_volume_without_clients_gives_its_tables_up_to_one_that_is_written` fails without that. The cost is that the closed volume's next client may be refused while the other is in use, as after a restart.

Its fixer also got ENOSPC just after a TRIM had emptied a region, whose tables go only with the next commit. The write now starts that commit and waits for it.
`test_a_region_that_was_just_trimmed_makes_room_for_another` fails without that. A region that another volume in use had emptied still counted until that one was saved, about a second later.
The write now starts that volume's commit too, unless its disk fails or its witnesses are silent. `test_so_does_a_region_of_another_volume` fails without that.

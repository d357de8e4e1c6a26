# A volume whose roots could not be read at the start was hidden from its user

Found by a tester of the operator's tools, by reading. Only a root says whose a volume is, and the node looked once. After a passing read error, the volume was root's until the next restart, even once root had opened it.

The node now looks again on a worker, after pauses that grow from 1 s to 30 s, and then treats the volume as any that it finds at its start. Until then nobody can open it. Before, root could, without the witnesses having been asked.

`test_a_volume_whose_roots_could_not_be_read_returns_to_its_user` fails without the fix. It empties the file for a while, in place of a read error. A file that stays damaged costs two reads every 30 s.

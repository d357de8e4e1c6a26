# A node that returns with far less memory hangs over a volume's unsaved writes

This was `unsaved-writes-hang-a-smaller-node`.

**How it showed.** The tester of the fixes to volumes wrote to 1,000 regions on a node of 1 GiB, killed its daemon, and started it with 16 or 32 MB. A client got no answer in 20 s, another volume could not be used, and a job hung. With a FLUSH before the kill, or with the same memory, the volume opens.

**Cause.** Read from the code: no commit may begin while writes are taken over, and each changed node of the map is charged until one does. They fill the memory, so the next change never gets its frame.

**Fix.** While a volume is being restored, only a commit's usual nodes are charged. The rest take memory with that commit, so such a node can pass its limit until they are written.

**Test.** `test_a_smaller_node_takes_over_scattered_writes` in `tests/system/volume/test_volume_upkeep.py`.

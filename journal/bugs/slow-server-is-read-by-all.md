# A slow server is read by all nodes

Found by the tester of the fixes for mounts and preloads. It came with the fix of [hung-mount-delays-other-nodes](hung-mount-delays-other-nodes.md), and is not in 0.4.0.

**How it showed.** Twelve nodes read a sealed index of 48 MiB from a server that gives 4 MB/s. That used to take 14 s and 49 MiB. Now they had asked for 203 MiB after 45 s, and none had finished. It showed in 4 of 4 runs at 2 or 4 MB/s. A stall of 4 s also made sixteen nodes read an index 1.7 times.

**Cause.** A node that has read nothing itself takes any load of 2 s for a hang, and sends all its read-ahead to the server. All nodes do so at once. The queue then outlasts the claims, and never gets shorter.

**Fix.** A node first reads one page. Only while the server answers it does it read more, and then one run at a time. Pages of one run now share the start of their wait: each used to give up by itself. A reader of a server's file is no longer hurried past a dead holder, which had the lost part read up to 1.6 times.

**Test.** `test_readers_do_not_join_a_queue_that_stands_still`.

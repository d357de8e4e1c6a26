# Sleepers keep their pages

Found by reading the manual and journal of 0.4.0 against its promises.

**KP44, fixed.** Sleepers' resident pages never gave way, since a full node made no offer. A busy job had 13% of its speed after two minutes. The node now [offers them as its oldest](../decisions/resident-sleepers.md).
Tests: `SleepersThatFillEveryNodeMakeRoomForABusyJob` and `test_sleepers_that_fill_their_nodes_make_room_for_a_busy_job`.

**KP45, fixed for paged memory.** A sleeper on the busy job's own node kept its share, which halved the speed. It now gives first, if it has outgrown that share.
Tests: `ASleeperLeavesItsShareToABusyNeighbourUntilItWakes` and `test_a_sleeper_leaves_its_share_to_a_busy_neighbour`. Files that were [left to the kernel](../decisions/decide-in-mmap.md) stay charged to it.

**KP46, partly fixed.** Beside a job that uses part of its lent pages, a busy job had 75%. The fix below mends that in the simulator. With large jobs relief can still take hours, since unused pages stand out only once they are older than those that others fetch.

**KP47, partly fixed.** Busy jobs beside a sleeper slumped to a third. An [earlier fix](../decisions/global-lru.md#slumps-beside-a-sleeper) was measured only in the tenth epoch, and the slumps came later.
Owners count all unused pages as room, and so keep their duplicates. But the plan let only a 16th of the pool give way, which those duplicates used up within the epoch. Then victims went to disk.

A third of the pool may now give way, and a node whose victim finds no place stops counting on unused pages until the next plan. The price is that a sleeper's pages are lost to duplicates sooner. The test is `BusyJobsDoNotSlumpAfterwards`.

`pagelend-sim sleepers --nodes 16 --pages 4096 --seconds 20`, seeds 1 to 12. Cells are the seeds in which a busy job fell under 80% from its tenth epoch on, and the lowest speed.

| The others | Sleep | Are slow | Use a part |
|---|---|---|---|
| Before | 2; 73% | 8; 42% | 4; 5% |
| Resident pages give way | 0; 97% | 10; 26% | 4; 5% |
| **And this fix** | 0; 97% | 1; 75% | 0; 94% |

Beside slow jobs the dips are not gone. After changes elsewhere, five of those seeds dipped, the worst to 56%. Expected to fail: `test_busy_jobs_keep_their_speed_beside_slow_ones`.

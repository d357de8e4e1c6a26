# Noticing an old copy of a volume's disk

**Result.** A node tells a few others of each commit, and does not wait for them. So an old copy of its disk is found out.

**Partly replaced** by the fixes of [old-disk](../bugs/old-disk.md). [Strict volumes](strict-volumes.md) do wait.

A disk that is restored from a snapshot passes every checksum, so the node served data older than what it had
flushed, and listed the volume as "ok". Nothing on that disk can tell. Only another machine can.

[bug-old-disk.md](../bugs/old-disk.md) has what this design still got wrong, and what replaced those parts.

| Option | Why not, or why |
|---|---|
| Wait for other nodes in each commit | A write is saved once it is on its owner's disk. This would make it depend on the network. |
| Witnesses that write to their disks | It would also cover a restart of the whole cluster, but every commit would cost three more machines a write. |
| **Witnesses in memory, told after the sync** | Three datagrams a commit, and no wait. Owners tell restarted witnesses again. |

## What the first design got wrong

- **A commit counter is not enough.** An old disk that was served while cut off can count past the witnesses. So
  each message names the commit at which its run began, and a witness compares with that.
- **A volume's random id is not enough.** Two volumes of one name need an order, or the old disk's one is just
  "another volume" that nobody knows. The generation gives it. The clock is only its floor: a new volume that meets
  a higher generation moves above it.
- **Asking the configured nodes before joining** makes a restart quick, but the simulator's tenth round of churn
  found a seed that had once been told and had then fallen behind. It vouched for an old disk. Seeds are now told like
  members, and fewer than three of them decide nothing before the node has joined.
- **A witness ignored a run that it contradicted.** The old disk then restarted once more, now with the higher count,
  and passed. The witness now raises its record but keeps it under the earlier run.
- **The root that a killed daemon left may be unsynced.** Telling it before a sync would refuse the right disk after
  a power loss.

The id lives in bytes of the root that were zeros, so the format's version stays 1.

## Volumes beside jobs

After 40,000 random reads of an 80 MB volume on a 64 MB node, a job of 40 MB waited for the disk 885 times, since the
policy had learnt that the volume's pages come back soon. A timer with which the idle volume shed pages left 242: a job
grows faster than any timer that an idle node can afford. Idle volumes now have no share of the node, so eviction takes their pages first.

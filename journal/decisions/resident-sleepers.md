# Telling a sleeping job from one that has all its pages

**Result.** A job counts as asleep by its CPU time and faults, and then gives up resident pages if it has outgrown its share.

## Problem

The node sees a job's faults but not its hits. So it [evicted pages that were in use](../bugs/guests-push-out-job-that-fits.md), and for fear of that gave up [a sleeper's](../bugs/sleepers-keep-their-pages.md) one an epoch, or none if the node was full.

## Options

| Option | Verdict |
|---|---|
| Evict a few old pages, and more while none is missed | What 0.4.0 did. Each probe costs a running job a fault, and it takes a minute to gather pace. It stays for volumes. |
| The kernel's accessed bits | Not built. They need a scan that grows with the job. |
| **The job's CPU time and waits** | Chosen. It takes two system calls for each process and epoch, and only while the job has hardly any faults. |

A job sleeps once it has had under eight faults a second and a 50th of a core for four epochs. It gives up one page for each 40 µs of its sleep, which is what a hard disk takes to bring one back, and keeps a 16th for whatever it polls.
A job that fits its share never sleeps in this sense, since it is promised its pages. Nor does one of over 128 processes.

Those pages are reported as the oldest on offer, so plans treat them like a sleeper's lent pages, also under a coordinator of 0.4.0. A lender cannot displace them as a push arrives, since they may have to be written.
So it frees an epoch's intake ahead while a need is served, and otherwise twice the cluster's demand.

## Cost

Each sleeper's node frees that much, and a 32nd of its memory, even if one node's would do. A job that has outgrown its share and uses many pages with next to no CPU time loses some, and faults them back, but [ever more rarely](../bugs/light-job-is-taken-for-a-sleeper.md). Jobs that share an index [sleep only together](../bugs/sleeper-takes-a-shared-index-along.md).

`pagelend-sim queue --nodes 16 --pages 4096`, in which nobody sleeps, made 1,240 jobs an hour before and 1,223 after at a demand of 120%, and 831 and 842 at 200%. Those are means of three seeds, which differ by a tenth.

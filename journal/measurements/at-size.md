# At size

## The questions

The machine that builds the project is shared, and has 25 GB of free disk. These need others.

1. **One quiet machine of 32 cores and 64 GiB.** Do a page's cost, the standstill when a job outgrows its node, and a restart grow with the node? Does a large job keep its speed through a death and a reclaim?
2. **About fifty machines of 8 cores.** Do 1,200 daemons with real jobs keep 80% of their jobs an hour through deaths, a lost rack and a mass reclaim? On one machine they would only wait for cores.
   How often do 400 of them read an index that they open at once? And where did the 118 ms before a disk read come from, in the last run on real machines?

The figures are in [large-jobs.md](earlier-figures/large-jobs-before-0.6.0.md) and [fleet.md](earlier-figures/fleet-before-0.6.0.md). The borrowed machine had 24 GB of disk, so the largest node was 16 GiB.

## What a large node showed

None of these is mended. The causes come from counters in each second and from reading, not from a profile.

| Finding | Cause | What to try |
|---|---|---|
| A job stands still for 710 ms as it outgrows 16 GiB. | `Grant::intercept_touch` holds each thread until the adopter has found every page, about 0.4 µs each. | Serve untouched blocks as soon as they are watched. |
| Once a minute or so, the speed halves and up to 400 faults go to the disk. | Duplicates fill the lenders to 70%, and one sweep then frees 4 GB in a second. Two thirds of the stripes go with them. | Pace the sweep, and end it once there is room. |
| After a restart, 590 MiB came from disk in 10 s, and reading went on for a minute, although the lenders had lost nothing. | `Scratch::finish_inheriting` calls every slot `on_disk`, so resident pages count as away. They are refilled, and their duplicates cannot be freed. | Leave out the slots of resident pages, and list their copies as duplicates. |
| A reclaim left 19% of the speed. | It came after that restart, so the other lenders were full of such duplicates. Four lenders together passed on 260 MB/s while their jobs took 2.5 GB/s. | The row above first. |

## An owner's link

After a cut of 6 s, the first second had 42% and 50% on 1 GiB, and 60% on 16 GiB. A lost lender was then probed every 768 ms, which binds that second.

## The wait before a disk read

A scratch build logged each fault that waited over 50 ms before its disk read, and each turn of the loop that ended over 30 ms late, with the thread's `schedstat`.

- 2,555 of 2,739 such faults waited at most 75 ms. The deadline for a file on a server is 45 ms, which leaves 5 ms for all lateness. How many of them had that deadline was not logged.
- Of the other 184, 180 are within 50 ms once the loop's logged lateness is taken off. Four, of 81 to 104 ms, are not.
- Those late turns lasted 14.9 s. The thread waited for a core in 55% of that time, and ran in 16%. In the rest it slept, or its host had taken the core.

So the earlier 118 ms were most likely a daemon without a core. The promise needs one.

## Mixed releases

Only `Router::deliver` decodes a message. Workers go by the envelope's labels, which added fields do not move. A record inside a message cannot gain fields.

## What was not shown

- **400 nodes on one new index.** `fleet work --cold 8 30` failed, since the machines could not find libfuse for the stand-in server. Three nodes of one machine read the file 1.02 times.
- **Recovery on large nodes in the simulator.** 24 nodes of 8 GiB took 136 s. The rack died while the jobs were still being refilled from disk, which took seven simulated seconds, so the two cannot be told apart.

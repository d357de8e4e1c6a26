# kraken2 hangs while many daemons restart

**Gone in 0.6.0,** which [runs nothing of 0.4.0 or 0.5.0](../decisions/upgrade-without-take-over.md). The jobs that hung were of 0.4.0. [In a run of 1,200 daemons](../measurements/shards-on-real-machines.md) all 1,826 kraken2 jobs ended, the slowest after 43 s. The cause is still not proved. That run found [a hang of lines](lines-without-reviews.md), which may have been it.

In [the run of 1,224 daemons](../measurements/earlier-figures/fleet-before-0.6.0.md), 26 jobs had not ended 90 s after the last job began. A job took about 25 s.

- All were kraken2 on a sealed index, loaded or mapped. No bwa or minimap2 was among them.
- 25 began during or just after the 80 s in which every daemon was restarted. The other began a minute before.
- 24 began after their own daemon's restart, so it is not their take-over.
- They were on machines of both builds. The daemons logged nothing of them.

The machines were gone before the jobs were missed, so there are no stacks, and a very slow job cannot be told from a hung one.
The first suspect was a shared page or line whose holder or directory node is replaced.

## They may only have been slow

The same job, unsealed, ran once each way on a local cluster with no restarts.

| Round trip | Scouts | Result |
|---|---|---|
| 150 µs | Default | 0.6 s |
| 2.4 ms, as on those machines | Default | 2.2 s |
| 2.4 ms | Off | 22,000 of its 59,000 misses in 60 s, so about 160 s in all, and no lines |

So a kraken2 whose scouts rest, or [idle](scouts-idle-on-a-quick-disk.md), would have passed the 90 s. That does not explain why nearly all began during the restarts, and a hang is not ruled out.

## A rolling restart on one machine

48 nodes ran on 6 cores of a busy machine, with round trips of 2.4 ms. Six kraken2 jobs at a time read one sealed index, loaded or mapped, while every daemon was restarted twice. Each build ran once.

| Build | Jobs, all with the right result | Median | Slowest |
|---|---|---|---|
| Before [the fix of resting scouts](kraken2-scout-stays-at-rest.md) | 45 | 8 s | 21 s |
| With it | 48 | 7 s | 12 s |

**KH4, probably fixed.** Its likely cause, `kraken2-scout-stays-at-rest`, is fixed and has a test. No job hung in either build here, so the cause is not proved.

# Jobs through restarts of their daemon

[restarts.md](../../../docs/restarts.md) says how it works, and [the journal](../../decisions/restarts.md) has the missed row's profile. All clusters are local.

## 1,000 kills

`bench/run restarts kills` runs eight jobs side by side, among them some that share a heap or rewrite their mapped files, on one of ten nodes of 64 MB, and sends that node's daemon `SIGKILL`
at random moments. A quarter of the kills hit a daemon that is starting or taking over. Each job's output is compared with that of a plain run.
The machine is a 32-core AMD EPYC virtual machine with Linux 7.3, whose load other work kept between 60 and 140.

**Target: no wrong byte and no job lost. Met.**

| Commit | Options | Disk | Seed | Kills | Take-overs of a job | Jobs right | Wrong | Lost |
|---|---|---|---|---|---|---|---|---|
| 4131226 | Images and imports | `none` | 3 | 1,000 | 6,904 | 123 | 0 | 0 |
| 244a300 | None | `hdd` | 4 | 1,000 | 6,975 | 130 | 0 | 0 |
| 4ff713c | Images, imports and scouts | `hdd` | 5 | 1,000 | 6,948 | 194 | 0 | 0 |

All came before the last changes to unmaps and the gate. How many kills met the replacement of a mapping was not counted. The [promises](../../../docs/promises.md) have rounds of restarts too.

## A large job's return

`bench/run restarts large` runs `pagelend-table` with 8 threads, and ends its daemon six times, by `SIGKILL` and `SIGTERM` in turn. The job is back at the
end of the first quarter second in which it has 60% of its speed before, counted from the new daemon's start. The machine is an otherwise idle 8-core AMD EPYC
virtual machine with Linux 7.3, and the disk is `hdd`.

**Target: a job of 8 GB keeps its lent pages, and is back within 2 s. Met for a job that reads. One that writes everywhere misses by up to 0.3 s.**

| Job | Nodes | Back after (s) | Take-over (s) | Lent afterwards | Faults from the disk in the next 6 s |
|---|---|---|---|---|---|
| 8 GB, look-ups | 2 GB | 1.00, 1.26, 1.26, 1.00, 1.00, 1.01 | 0.12 to 0.23 | 100% | 0 |
| 8 GB, updates (`--verb update --node-mib 1024`) | 1 GB | **2.01, 2.26, 2.27,** 1.00, **2.01, 2.26** | 0.61 to 1.4 | 95 to 99% | 0 to 4 |
| 14 GB, look-ups (`--job-mib 14336 --node-mib 8192`), before the change to leases | 8 GB | 1.76, 1.51, 1.51, 1.51, 2.01, 1.76 | 0.33 to 0.53 | 100% | 0 |

On the loaded 32-core machine, the first job was back after 1.00, 2.77, 1.02, 1.01, 0.76 and 1.76 s.

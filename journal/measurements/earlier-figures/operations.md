# Starting and watching a cluster

These figures are of builds before release 0.2.0.

Measured on a 32-core AMD EPYC virtual machine with Linux 7.3, while other work kept its load
between 15 and 50. Times are wall time.

| 800 local nodes of 64 MB | Command | Median of 3 |
|---|---|---|
| Start, until all know each other | `pagelend cluster up --dir D --nodes 800` | 1.4 s |
| Status | `pagelend status --dir D` | 0.18 s |
| End (2 runs) | `pagelend cluster down --dir D` | 0.7 s |

| 800 real nodes on loopback addresses, 2 s epochs | Method | Result |
|---|---|---|
| Status, all up | `pagelend status --json`, median of 5 | 0.29 s |
| Status, 200 killed and 200 stopped | the same | 0.76 s |
| An idle node, its watch on free memory included | `/proc/PID/schedstat` over 10 s, median node | 0.05% of a core |

## The package on eight machines

Eight AMD EPYC virtual machines of 2 cores with Linux 7.3, set up as in [site.md](../../../docs/site.md) with
`memory = "64M"`. They have no systemd, so the unit's command ran with `no_new_privs` and a read-only
`/usr` and `/etc`. Their network is tunnelled on their own cores, with MTU 1500 and a round trip of
about 2 ms, and processors can differ by a factor of 2. An ordinary user ran kraken2 on 19,689 read
pairs and a 90 MB index, which it classifies in 0.6 s in RAM. All eight outputs were right.

| Runs | Wall time | Pages from lenders | From disk | Longest wait |
|---|---|---|---|---|
| Sealed, cold (1) | 49 s | 447,000 | 7,805 | 35 ms |
| Sealed, `--memory-mapping` (1) | 35 s | 445,000 | 943 | 40 ms |
| Two at once, one unsealed, while the six lenders were drained and restarted 8 s apart, and the key changed (5) | 30 to 34 s | 443,000 to 454,000 | 7 to 814 | 40 ms |
| Sealed, the first under the new key (1) | 34 s | 445,000 | 7,853 | 40 ms |

Run-ahead fetched over 94% of those pages. A drain of 44 to 59 MB took 0.1 to 0.2 s.

## An hour under churn

`bench/run soak`, once, at commit e723ec2. Ten nodes ran 794 genomics jobs and 507 verified passes over
a volume, while lenders died 516 times. Every answer was right. These are the medians of the first and
the last quarter of an hour, for three nodes that were never killed.

| Node that | Heap, KiB | Descriptors | Threads | Disk, KiB |
|---|---|---|---|---|
| runs jobs | 1,316; 1,464 | 14; 14 | 8; 9 | 4; 4 |
| has a volume | 1,436; 1,516 | 15; 15 | 4; 4 | 100,880; 100,880 |
| lends | 812; 924 | 14; 14 | 1; 1 | 4; 4 |

The heap grows by 200 to 400 bytes for each death. That is about the size of the record with which a
node rejects a former boot's replayed messages. It keeps at most 32,768 of those.

# 1,224 daemons on real machines

These figures are of earlier releases. [The present ones](../../../docs/figures/fleet.md) are in the manual.

`bench/run fleet work HOSTS... --daemons 24 --workers 4 --rack 3 --seconds 360 --parts 4 --disturb 1 --restarts 0.76 0.98`, once, on 51 machines in 17 racks.
They were VMs of 8 cores. Their network had an MTU of 9000 and round trips from 2 ms, and was tunnelled on their own cores.
The cores were idle for 54% of the time, and their hosts took 16%. Speeds vary between such machines and from minute to minute, so compare the parts only roughly.

Of the daemons, which had 64 MB each, 204 worked through a seeded queue of kraken2, loaded and mapped, bwa and minimap2, with two threads and sealed
indexes. Every output was compared with that of a plain run. The build was from shortly before the release. On every second machine it stood for a later release:
it added 12 bytes to each message, and sent messages of an unknown type.

| Part of 90 s | What happened | Jobs an hour | Faults from disk |
|---|---|---|---|
| 0 | A cold start | 24,476 | 0.6% |
| 1 | 14 lenders died. A rack of 72 daemons was cut off and lost power for 30 s. Jobs filled 339 lenders within 10 s. | 26,463 | 0.3% |
| 2 | Nothing | 29,394 | 0.6% |
| 3 | Each daemon was restarted in turn, half by SIGTERM and half by SIGKILL. | 24,591 | 1.1% |

The disturbed part has 90% of the calm one's rate. The target is 80%.

| Result | |
|---|---|
| Jobs with the right answer | 2,692 |
| Jobs with a wrong answer, or that failed | 0 |
| Jobs that [had not ended](../../bugs/kraken2-hangs-in-rolling-restart.md) 90 s after the last start | **26** |
| Jobs lost, each with its own machine | 12 |
| Jobs that were right although their daemon was replaced under them | 202 |
| Pages and lines from lenders; from disk | 120 million; 795,000 |
| Wait for a page: median, p99, p99.9, longest | 2.4, 29, 45 and 524 ms |
| Faults that waited over 50 ms before their disk read began | **2,739**, for up to 320 ms |

The longest of those waits are [times in which the daemon's loop was late](../../measurements/at-size.md#the-wait-before-a-disk-read), mostly for want of a core.

## A fast site in the simulator

`pagelend-sim rack --fast --nodes 1200 --rack 64 --pages 2048 --epoch-ms 500 --before 3 --after 2` has 100 Gb/s, `nvme` and uplinks of 5:1. Its 375 jobs have one thread and 2.5 times their node.
Nodes have only 16 MB, and processors cost nothing. A run takes six minutes.

| Million uses a second | Lending | Target |
|---|---|---|
| Against 4.85 with `--no-lend` | 10.36, or 2.1 times | 1.5 times |
| Worst second after a rack's death | 99% | 80% |
| The same after jobs start on a third of the lenders (`--reclaim`) | 96% | 80% |

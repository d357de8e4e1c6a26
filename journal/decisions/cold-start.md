# Loading an index while its faults fill the disk

**Result.** Once faults fill the disk, each one's read takes half a megabyte along. So a cold index loads at the disk's full speed, and cold kraken2 became as quick as warm.

## Problem

A fault's read goes ahead of all background work, and a hard disk serves four requests at once. So four threads kept a
shared set's long reads from ever starting, and each fault brought one page of 179,000. kraken2 on a 1 GB node took 140 s
from cold against 84 s warm. Private sets had a remedy of their own in `Refill`, which the directory's loader lacked.

## Options

| Option | Result |
|---|---|
| Reserve three slots for loads | Not built. It breaks the rule that faults go first, and by the disk's model 32 threads would wait half a second each. |
| Queue loads in turn with faults | Not built. By the model, three loads among 32 faults make 37 MB/s. |
| A fault's read takes its MiB along | Full speed, but 8 threads wait 42 ms each. A test of the refill allows 40. |
| **The same, but half a MiB once four faults are on the disk** | Full speed, and waits of 26 ms at p99 with 4 busy threads and 84 ms with 32. |

A fault that is alone on the disk still reads one page, and three loads run beside it. In a shared set the fault first claims
its stretch from the home, in place of the lookup that it waited for anyway.

Both kinds of set now use `BulkLoader`. The private refill used to need free memory, which a faulting job keeps at zero, and
the shared one made each load wait for its memory. Now buffers are charged ahead, one at a time and in turn with faults.

## Results

8-core VM, a 1 GB node and eight lenders, one run each: `bench/run large-job KIND --pairs 40000 [--cold]`. A sequential read of the
table takes 7.3 s. kraken2 gives 10,000 pairs to a thread, so only four of its threads were busy.

| Job | Disk reads end after, s | Cold, s | Warm, s |
|---|---|---|---|
| kraken2, mapped, 8 and 32 threads | 7.5, 7.3 | 30.3, 30.6 | 30.7 |
| kraken2, loaded, 8 and 32 threads | 7.4, 7.5 | 28.0, 34.1 | 30.1 |
| kraken2, mapped, no seal | 15.8 | 41.2 | |
| bwa, 32 threads, 2,000 pairs | 8.0 | 10.7 | |

A file without a seal is read twice, which is how wrong bits from its disk are caught. That costs more than the target of 1.5 reads,
and we kept the check. After a lender's death, 32 threads of dependent reads had its pages back in 1.1 s, reading 190 MB.

A 64 MB node gives loads an eighth of its memory. In the simulator that keeps 16 threads within 1.5 sequential reads. With 32 it
loaded at about a quarter of the disk's speed, when last tried with slightly less memory for loads.

On 64 MB nodes, 40 readers that start kraken2 together read the index 1.05 times, as before. But the most that was held of it rose from
1.37 and 1.38 times its size to 1.79 and 1.61, for a reason that we have not found. With no idle node it fell, from 1.46 and 1.39 to 1.29 and 1.20.

## A node of 2 GB

kraken2 with 200,000 pairs on a table of 2.9 GB, which a sequential read brings in 14.7 s. 8-core VM, one run each unless two are given.

| Threads | Warm, s | Cold, s |
|---|---|---|
| 1, with 40,000 pairs | 6.8 | 22.2 |
| 8 | 13.8 | 26.3 |
| 32 | 14.6 | 72.1, 88.1 |
| **32, with buffers charged among the faults** | | 31.5 |

With 32 threads the last seventh of the table came a page at a time. Their heaps had filled the node with dirty pages, whose writes waited
behind the faults. Faults had since been put ahead of all other charges, so they took each page that came free, and no load got its buffer.
The first guesses were that refused lines had become single reads, and that the node had used up its budget. A count of why a fault's read
was not widened showed the cause. A second pair of runs, in a slower hour of that VM, gave 22.9 s warm and 48.4 s cold, which misses the target.

## A file without a seal

kraken2, mapped, with 80,000 pairs took 33.6 and 35.1 s from cold, and 9.6 s sealed and warm. The disk is busy for 15.5 s with its two reads,
which is already more than the 11 s that the target allows. The job then waits 240,000 times, against 35,000, for a reason that we have not
found: it has its lines 3 s after the disk has finished. One run at 6c18441 took 20.8 s against 10.1, with 28,000 waits.

## A stream behind another node's load

Passes over a cold file showed no wait of over 47 ms for a page, with up to eight readers. The stall appeared only when another
node's jobs read the file at random: their faults held up the loads that it had claimed, and read-ahead waited 100 ms for them while the
stream went page by page. One MiB then took 107 to 118 ms. A node now begins no search for holes behind four faults, and
read-ahead waits only 32 ms once its job has caught up. The longest MiB took 29 to 59 ms in 13 runs. We never saw the 200 ms that
had been reported, which two such spans in a row would give.

## Larger windows lost

The guess was that windows sized for 64 MB nodes held a warm load back. `bench/run shared_index passes --readers 1 --memory 256`, in MB/s:

| Round trip | 128 pages in flight, 512 ahead | 512 in flight, up to 1,365 ahead |
|---|---|---|
| 150 µs, on a link of 1,250 MB/s | **1,150 to 1,181** | 725 to 939 |
| None, and no limit | **860 to 1,089** | 820 to 1,017 |
| 1 ms | **750 to 877** | 551 to 730 |

So they stay. On a 1 GB node the first warm pass made 469 and 695 MB/s, and the next 969 and 1,189. We did not find out why the first is slower.

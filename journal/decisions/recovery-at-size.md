# Recovery at the size of gigabytes

**Result.** Mirrors rebuild a lost lender within a second or two, whatever the owner's disk does. What they lack is read at about the disk's speed. Hosted pages [pass to the next daemon](hosted-pages-outlive-a-daemon.md).
A mass reclaim and two deaths at once still cost disk reads. [The figures of that time](../measurements/earlier-figures/recovery-before-shards.md) and [the present ones](../../docs/figures/lost-lenders.md#recovery-at-size) are of `bench/run recovery`.

Unless said otherwise, the runs below are single ones with `--node-mib 1024`, beside a load of 50 to 130 on 32 cores. Trust their counts more than their rates.

## The problem

When a third of the lenders lost power, their pages came back at 40 MiB/s from a disk of 200 MB/s, and the job had under 30% of its rate for 14 s. After a rack's death, mirrors adopted 15 to 30 MB a second. There were three causes.

| Cause | Change |
|---|---|
| Mirrors were asked only from within the refill's loads. No load began while 32 pages were being adopted, or while four faults were on the disk. | `Adoptions` goes through the set by itself, with 16 runs under way. A mirror rebuilds the pages that faults wait for first. |
| A fault's read was widened as its fetch began. The holes around it then went to their mirrors first, came back as missing one by one, and each took a request of its own. | It is widened as it turns to the disk, by the holes that no mirror is being asked for. A run that its mirror lacks goes straight to the disk. |
| A mirror gave a rebuild 30 ms, and then refused all others that needed the same lender. At the new pace one late lender would send a whole sweep to the disk. | It asks five times, and gives up early only on a lender that is lost. |

| A third lose power | Before | After |
|---|---|---|
| MB/s that change hands, in the best second | 25 | 113 |
| MB/s that the disk reads, with the gaps | 62 | 160 |
| Of that, pages that were wanted | 42 | 114 |
| Seconds until the job has 80% of its rate | 21 | 5, and 8 in another run |

The first two changes were made together, since the second needs to know what the first has asked for. In the simulator the disk reads 177 MB/s, of which half is wanted.
The gaps are pages that are resident or have been adopted. Reading around one of under 256 KB takes longer than reading it.

At first, pages whose mirror turned out to be dead too were left on the disk, since the refill had passed them over while they waited. `test_resident_pages_are_not_refilled` failed by that in 3 runs of 28.

| Option | Why not |
|---|---|
| Mirrors begin by themselves | They learn of a death after 1.1 s, and the owner after 50 ms. They would also rebuild copies of resident pages, and pages of a lender that only they cannot reach. The owner's part is one message for each 32 pages. |
| One sweep in reads of many megabytes, which faults join | A fault would wait for the sweep to reach its page, which is seconds, or behind 40 ms of each 8 MB. Four widened faults fill the disk as well, and go where the holes are densest and most used. The sweep in the background takes over as they thin out. Not built. |

## Pages that found no lender

A rack's death still cost 15% to 48% of its pages a disk read, seconds after all had been adopted. Every few seconds 30 to 70 MB of victims found no place, and also with no event at all.
The guesses were the budget, and the sweep of duplicates. A count by cause showed `PushQueue::give_up_if_stalled`.

On a busy machine 5,000 to 10,000 pages wait to be pushed, and a run of them goes to one lender, which then has the whole window. If it was 15 ms late, all that waited were dropped.
Now only as many go as memory is awaited for, until a push that was sent after the first failure has failed too. With that, 2.0% of a rack's pages came from disk, against 22%, 26% and 32%.

## A quick repair can cost rate

On 32 idle cores, a job kept 86% of its rate after a rack's death before these changes, and 58% with them. Neither read from disk.
Before, nothing was adopted in those 10 s, so the pages stayed in their stripes with no protection, and their memory still counted as free. Now they are hosted again after 2 s, and about 78% of the lenders' memory is in use.
From 70% on, owners free the copies of resident pages, and each fault then costs a push. When the old build did adopt, after two deaths, it fell to the same level.

That the pushes are the limit is inferred. On a busy machine at that load, each fault had its push, the loop worked 46 µs for it, and no function had a tenth of that. Shards that push their victims themselves would be one cure. [A few spare copies](spared-copies.md) now save a third to a half of those pushes.

Adoption reached 207 MB/s, against a target of 625. The simulator, which charges nothing for processors, does over 470. What binds on running nodes was not profiled.

## A mass reclaim: a wider code, or spilling

Neither was built. The simulator gave what the lenders drop and when. A job of 2.5 times a node of 512 MiB uses 62% of fifteen lenders, and jobs take nine tenths of five of those. Cells are shares of those five lenders' pages.

| The jobs grow at | They start | Dropped | From disk with 4+1 | The job's rate over 10 s |
|---|---|---|---|---|
| 0.6 GB/s | 2 s apart, or together | 0 | 0 | 100% |
| 2.6 GB/s | 2 s apart | 57% | 8% | 100% |
| 10 GB/s | 2 s apart | 80% | 11% | 100% |
| 2.6 GB/s | Together | 55% | 35% | 88% |
| 10 GB/s | Together | 77% | 51% | 87% |

The options were then worked out from the last two rows. For a code, each other member is lost by itself with the chance that was seen, and a parity with its lender. For 4+1 that gives 32% and 51%, so the model is near.
A spill saves what its disk can write between a lender's first drop and its last, since own demand may not wait.

| From disk | 2.6 GB/s | 10 GB/s | Memory |
|---|---|---|---|
| 4+1, as built | 35% | 51% | 1.25 |
| 8+2 | 29% | 51% | 1.25 |
| 6+3 | 12% | 24% | 1.5 |
| 8+4 | 9% | 21% | 1.5 |
| 4+1, and a spill to a hard disk | At least 29% | At least 49% | 1.25 |
| 4+1, and a spill to NVMe | About 0 | At least 35% | 1.25 |

None comes under the target of 5% in both columns. A code of 1.5 needs 93% of the idle memory before the event, where stripes stop at 90%, and each page that a fault moves would cost three or four transfers.
A spill does nothing on a hard disk. Among 400 lenders and 400 owners, a third of the lenders also have fewer disks to read it back from than the owners have. On a fast site it is the better of the two, but there the owner's disk is quick as well.

On running nodes with jobs 2 s apart, 23% came from disk at 62% load, where the other lenders end up full, and 1.1% at 45%.

So what decides is how early pages leave. A lender that is told of its job, or whose job grows at half the link's speed, drops nothing in the simulator.

## Not done

- **Two deaths at once** still take the stripes that they share, or whose mirror one of them is. That needs a second parity.
- **A take-over** [still grows with the job](../bugs/take-over-grows-with-the-job.md), and memory calls [still wait](../bugs/job-stalls-as-it-outgrows.md) as a job outgrows its node. Neither was tried.

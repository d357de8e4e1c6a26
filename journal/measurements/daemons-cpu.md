# Where the daemons' CPU goes in the large night

## Problem

The daemons took 674 s of [the best night's](large-night-tuning.md) 1,325, and we wanted under 350. We blamed workers that poll, and sitters.
**That was mostly wrong. The one change that was tried gained nothing, so the product is unchanged.**

## By thread

Whole nights at 6fd185b1, on 32 quiet cores under `perf record -a -F 49`. The two variants ran in turn, and every answer was right.
In the second only the first worker polls, and the others nap for 60 µs when they find nothing: one more branch in `WorkerPool::take_turn`.

| | As it is | One worker polls |
|---|---|---|
| Jobs an hour | 342, 367, 360 | 356, 356, 358 |
| The machine's CPU, s | 1,487, 1,382, 1,379 | 1,388, 1,382, 1,455 |
| The daemons' CPU, as the night reports it, s | 781, 699, 694 | 675, 697, 704 |
| Of that, lenders | 187, 161, 157 | 166, 167, 169 |
| Workers, s | 254, 234, 229 | 166, 173, 170 |
| Scouts, s | 161, 144, 151 | 167, 170, 180 |
| Runners, which count as the jobs' CPU, s | 352, 327, 331 | 350, 340, 390 |
| bwa, s | 17.5, 15.5, 15.0 | 16.0, 23.2, 18.9 |
| minimap2's median wait, µs | 184, 176, 188 | 204, 200, 204 |
| megahit, s, against 6.2 alone | 9.1, 11.2, 9.1 | 9.5, 6.2, 8.9 |
| The longest wait, ms | 73, 43, 51 | 61, 37, 48 |

Workers saved about 65 s, and scouts and runners took most of it back, probably by spinning through the longer waits. bwa was slower. So it was not kept.

- **Scouts are the daemon's children, so the night counts them as daemons.** They are over a fifth of the figure.
- That leaves about 150 s for the owners' loops, which is one core for as long as their jobs page.
- Sitters took under 5 s in every night.
- The machine was idle for 950 to 1,040 s, two fifths of each run. Its cores bind a night of 42 s, and not yet this one of 70.

So scouts, loops and lenders take about 460 s without any worker. 350 s needs shorter jobs or fewer messages, and less polling cannot reach it.

## By call

Single runs at 28e55241, on 16 cores of a busy machine, loading included. An emulator took about four of those cores.

| CPU s | minimap2, 50,000 pairs, 1.0 million fetches | random-writes, 1.5 million steps, 0.6 million pages |
|---|---|---|
| The owner's loop | 9.9, of which `epoll` and its timer are 1.8 | 12.5, of which 9.1 are outside the kernel, with no function over 0.5 |
| Workers | 8.2, of which sending is 4.3 | 18.3, about half of it polling |
| Lenders | 12.9: sending 3.3, sleeping and waking 2.8 | 14.2: sending 3.1, fresh memory 2.0, `madvise` 1.4 |
| Scouts | 9.4, half of it in the kernel | 7.7, of which 6.3 are in the kernel |

Most of a worker's send ends in the kernel's unlocking, by all signs where it rouses the lender's core. So minimap2 pays for messages, and not for lines.

## The longest waits

The six nights also logged each turn of a loop that took over 15 ms, or began that late. In the longest of them the loop had woken in time.

- Every night had one turn of 73 to 83 ms, on an owner, as the last job ended. That was random-writes.
- Owners had two to four more of 20 to 45 ms, most of them near the ends of bwa and kraken2. No other turn passed 20 ms.

So only the first kind passes the promised 50 ms by itself. It looks like the release of a whole heap in one turn, which would hold up any fault on that node.
**We have neither its stack, nor proof that the longest wait fell into it:** three nights had such a turn, and no wait over 48 ms. The wait of 156 ms did not recur.

In a night on 16 busy cores that was interrupted, so that its jobs ended together, lenders had turns of up to 92 ms, nearly all in `madvise` and `sendto`.

## Not tried

- Releasing a heap over several turns.
- Filling a lender's fresh memory an extent at a time. Its faults were 14 of the lenders' 114 s in the first 65 s of a night on 16 cores.
- A polling loop that runs tasks itself while it is idle, which would spare a light load its worker.

The page path's own targets were not measured again. What binds them is in [the workers' entry](../decisions/workers-make-every-call.md) and [that on sitters](../decisions/local-wake-ups.md).

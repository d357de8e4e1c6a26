# Scouts that split at a call

**Result.** A scout finds the loop over a program's items, and runs each item in a *phantom* that waits for real data. That named the right pages, and at first helped no real tool.

**Partly replaced** by [scouts-in-place](scouts-in-place.md) and [phantoms-on-lines](phantoms-on-lines.md), which made it pay.

## The problem

minimap2 took 154 s in the large night, and 6 s in RAM. Each of its addresses depends on the last one's data, so a run that reads zeros found 1 to 5 pages before it went astray.
But a batch holds thousands of independent reads. A prototype ran each in a *phantom* that waits for real data, and named 87% to 99% of the misses in time.

## Where the phantoms run

The prototype read the job's memory in place. These scouts stayed processes of their own, until they [got runners](scouts-in-place.md).

| | In place, by `CLONE_VM` | A process of its own |
|---|---|---|
| Keeps stores from the job | [A verifier](verifier.md) | The hardware |
| Signal handlers, `exec`, `wait(__WALL)`, Slurm's count of memory | Each needs a mechanism | Nothing to do |
| Evictions | Each also interrupts the scouts' cores (reasoned, not measured) | Do not |
| A cold kilobyte | A cache miss | Two system calls |

On a machine with load 70, one reader and eight paid 1.6 and 2.0 µs for `pread` of 1 KB, no less for 256 bytes, and 1.3 and 1.9 µs for the pagemap. `process_vm_readv` in batches of 32 took 1.5 µs a piece, and would wait at a missing page.

**The price is two to three times the CPU.** On bwa, 70% of the scouts' time is the kernel's and 14% translated code. On minimap2, 56% of the scouts' time is the kernel's, 27% translated code and 17% the scout's own. In place was not built, for lack of time, so this is no measured win.
Leaving out the pagemap would save about a fifth, but a read of an absent page in a mapping that is not watched yet fills it with zeros.

## How phantoms share memory

One translator serves both kinds of run. All strands use one table of lines, and a switch hides and shows only the lines that they have written. A line that the leader writes gets a new version while older phantoms live, so a split copies only 12 KB of stack.
Accesses by the stack pointer need no look-up: they take the gs prefix and 32 bits, as the verifier's stores did.

The thread must stand during the survey, or its scratch memory changes under the copy. Its fault is left unanswered. A page that comes on a hint wakes nobody, so the survey gets that one too.

## What went wrong on the way

| Seen | My guess | Cause and fix |
|---|---|---|
| Runs were lost with a full lead | | A thread that finds every page never shows where it is. One page in about 200 is now held back. |
| Surveys died within 0.3 ms | An endless loop on zeros | Each watched call counted as a whole slice. Fuel is counted now. |
| Many pages that would not come | Phantoms running wild | They were writing results to untouched memory. Ending them for it made things worse. |
| The thread stalled where no phantom had been, at 5,653 of 6,453 stalls | Pages left before their use | The node guesses only into a mapping with a fault among the last 512, and the input's had none. Phantoms took the refusal for zeros. They now wait, the hint is offered again, and more faults are remembered. |
| By default, minimap2 never split | | It got lines first, and waited for 467,000 of 562,000. I let such lines yield, which was wrong: see below. |
| Five of bwa's eight scouts rested after one survey | | I had believed that the fault's own page would wake the thread, and let it read as zeros, from which a search can find thousands of false hits. It is fetched now, and a scout has two tries. |
| A program that checks its data lost all guesses | | A survey had linked the branch to `abort`, so no detour could be learned. |

## Lines beat them

With lines yielding to runs that split (67fd995c), one large night on 32 quiet cores fell from 135 jobs an hour to 87. Other changes lay between the two.

| | With lines, s | Splitting, s |
|---|---|---|
| minimap2 | 154 | 211 |
| bwa | 36 | 77 |
| The worst of four kraken2 | 25 | 264 |

The names were right: minimap2 followed 6.5 million of its 7.0 million pages. But lines had needed only 3.2 million fetches, the node turned over 33,000 pages a second, and the scouts took 850 s of CPU.
I had judged by the number of waits, and had seen lines fetch more a second on the busy machine. A process that may read lines now never splits.

## A slow scout is worse than none

Side by side at load 120, without lines, 40,000 pairs took minimap2 49 s and 517,000 pages with no scouts. With splitting they were not done after 120 s and 798,000 pages.
The extra pages probably come from the longer runs of victims that the policy takes beside foresight. That was not tried alone.
The account had valued a scout's time at a sixth of its thread's, as for guesses. But the thread follows its scout, so a page must now take less than 100 µs. That rules out minimap2 and bwa, and leaves kallisto, at 50 µs.
The same pair of runs then took 62 s with scouts and 54 s without.

| Single runs side by side, at load 80 to 100 | With scouts, s | Without, s |
|---|---|---|
| `ahead_job searches`, one thread, at 23 µs a page | 7.0 | 20.0 |
| kallisto, 8 threads, 40,000 pairs, loading included | 103 | 95 |

Surveys that led to nothing held Node.js for 4 s of 34, and CPython for 2 s of 48. The first rest is now four times as long, which was not timed.

## Figures without lines

All are single runs of minimap2 with 8 threads on a node of 1 GB, without lines, on a machine with load 45 to 110. They show the mechanism, and not its speed.

| | Pages fetched | Waits of threads | Scouts' CPU for a page that they named |
|---|---|---|---|
| Mostly guessing | 726,000 | 385,000 | 180 µs |
| Splitting | 501,000 | 66,000 | 135 µs |
| Splitting, with refusals offered again (cut off at 20 s) | 252,000 | 37,000 | 100 µs |

In the last, a fifth of the named pages took over 15 ms to come, so the crowded node set the pace.

Splitting at all heavy calls of a loop, and not only at one, took kallisto from 209,000 pages in 30 s to 411,000 in 28 s.
Moving exits out of line, dropping jumps to the next block and a cheaper count of fuel gained nothing on a sort (0.31 and 0.30 s, then 0.31 and 0.29), and were not kept.

### On real tools, it does not pay yet

`bench/run tools` at 32b331ba, with and without splitting, side by side on two halves of 32 quiet cores. Each is one run, in seconds.

| | In RAM | Splitting | Guessing alone |
|---|---|---|---|
| bowtie2 | 3.4 | 73 | 72 |
| diamond | 5.0 | **32** | 21 |
| kallisto, jellyfish | 3.3, 2.5 | Over 100 | Over 100 |

The prototype's figures had said that `pread` would cost too much, and they were right. Reading in place is the next step, and the verifier would come back for it.
A survey also had cold files read in nine requests instead of two, since its held fault started no read-ahead. No thread is held for such a page now.

## Not built

- Admitting hints into a mapping whose faults scouts have all spared it. Its phantoms now wait until the thread faults there, once for each eighth of the job's memory that is guessed.
- bowtie2, whose threads wait for another every 16 reads. No survey gets to its end, and the failed ones held its threads for 17 s of their first 96.

- A leader that reads input. It ends at `read`, and a survey of two items follows.
- Dividing the items of one shared counter among a process's scouts, and several scouts for one thread.
- Phantoms that wait for lines, which [came later](phantoms-on-lines.md).
- Splitting at an iteration whose calls depend on each other. Each is split off alone, so a later one runs on stale input.

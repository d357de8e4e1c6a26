# Overlapping one thread's misses

**Result.** A *scout* runs a translated copy of a waiting thread past its misses, to name the next ones. That took one thread of kraken2 from 86 s to 6.5. History could not predict those misses.

**Extended** by [split-at-a-call](split-at-a-call.md). Scouts now [read in place](scouts-in-place.md).

## Problem

The kraken2 job misses 423,000 times. At 150 µs each that is 63 s, for a program that needs 0.65 s,
and no tuning of the fault path gets below it. Its probes do not depend on each other, so the misses
could overlap if the node knew them in advance.

The first experiments ran on a throw-away userfaultfd pager (7,900 pages, first-in first-out with a
second chance, 150 µs and 10 Gb/s, a spinning handler) with the real programs. Its figures are marked
"toy". All figures here are single runs on a 32-core machine that others were using: load was under 15
for the toy's, and 20 to 140 for those on real nodes. So counts are firmer than times.

## History does not predict these misses

Replaying the toy's miss traces, a guess counted as right if it was among the next eight misses.

| Predictor | kraken2 | minimap2 | bwa |
|---|---|---|---|
| The next page: misses covered | 0.6% | 27% | 0.4% |
| What followed this page last time: covered, guesses right | 0.3%, 0.3% | 18%, 20% | 2.2%, 2.3% |
| Its last four followers: covered, guesses right | 0.7%, 0.2% | 20%, 7% | 4.3%, 1.2% |

minimap2's share is its sequential passes over the index, which read-ahead has already. I had expected
history to work for bwa, whose walks through the index repeat. A page holds 16,000 rows of it, so the
page says nothing about the next step. History was dropped.

## How to make the copy

Only the last row was built whole. The others were timed as micro-benchmarks, which was enough to rule
them out: minimap2 and bwa need a new run every 3 to 12 misses, and most of what a run
touches is resident.

| Option | To start a run | A page or line touched | Other trouble |
|---|---|---|---|
| `fork` the job | 3.5 ms at 64 MB, 29 ms at 512 MB, 170 ms at 4 GB (fork and exit) | about 1 µs for each page that the parent then writes | Seconds on a 64 GB node. The copy keeps evicted pages alive, and is a child of the job. |
| Run in place and undo | | | Other threads and shared mappings would see the writes. Not tried. |
| An empty process that pulls pages in on SIGBUS | re-pulling its hot pages | 7.8 µs | 4 KB of the node for each probe. A null pointer ends the run. |
| Translate the code, copy 1 KB lines from `/proc/PID/mem` | about 10 µs, and re-pulling its hot lines | 1.1 to 1.4 µs; 0.9 µs if missing | x86-64 only; 1,800 lines of code. |

What decided it besides speed is that a read of `/proc/PID/mem` fails on a page that awaits its
userfaultfd, without blocking and without a message. The scout thus learns what is missing with no
shared table, and its only handle on the job is read-only. "No effect" then rests on the kernel, not on
the translator being right. An interpreter would have needed the meaning of every instruction; the
translator only replaces the memory operand and lets the processor do the rest.

The price is speed. More than half of a scout's time is in `pread` (56% for kraken2, 64% for bwa), and
it needs 4.9 s for what kraken2 does in 0.65 s. A scout inside the job's address space could read directly,
but one wrong translation could then change an answer. I did not build it.

## How to get the registers

| Option | Cost | Trouble |
|---|---|---|
| `ptrace`: seize, interrupt, read, detach | 78 to 115 µs a run | Excludes a debugger, and a late interrupt can cut a system call short. |
| A signal to the thread | not timed | The same, and programs block or use signals. |
| A `perf` sample at each page fault | 1.0 µs a fault | No vector registers and no fs base. |

Samples won, since the thread is never touched. The fs base is found from the robust futex list. Zeros
in the vector registers have not shown up as wrong guesses: audits are 85% to 100% right in the steady
phases of all five programs.

My first sampler wrote its ring backwards, so that the head is the latest sample. That cost 13 µs a
fault: the kernel's watermark test then passes for every sample, and each raises an interrupt. Written
forwards it costs 1 µs. Opening the machine's first event takes 30 ms, so the scout opens it, not the node.

## What it gave, and what tuning did not

Toy, seconds. "Stalls" are faults on pages that nobody had asked for.

| Variant | kraken2 | minimap2 | bwa |
|---|---|---|---|
| No run-ahead | 85.8 | 31.1 | 70.3 |
| Run-ahead | 6.5 | 6.7 | 13.1 |
| its stalls; all pages fetched (without it) | 3,273; 446,000 (451,000) | 11,980; 142,000 (160,000) | 29,768; 100,000 (335,000) |
| Resident pages that the scout used do not count as used | 8.9 | 8.7 | 41.9 |
| Restart only at the 2nd; the 4th unforeseen stall | 6.7; 7.2 | 6.5; 7.0 | 13.1; 15.2 |
| Also restart on a stall for a page in flight | 7.3 | 8.2 | 14.0 |
| Give up after 5; 100 barren slices, not 20 | 7.0; 6.9 | 7.5; 6.4 | 15.4; lost to a bug of the toy |
| Force the run out of a loop that finds nothing | 8.4 | 7.1 | 15.6 |
| Lines of 512 B; 1 KB; 2 KB (a busier hour) | 8.0; 7.9; 7.2 | 7.9; 7.7; 6.9 | 16.4; 20.4; 16.6 |

- The surprise was bwa. Most of its gain was not overlap but ages: the scout sees the hits that a pager
  cannot, and turned first-in first-out into nearly exact LRU. The replacement policy has since learned
  that from faults alone, and what is left is the overlap, a third of bwa's time.
- I expected zeros to lead a run astray at once. They rarely do: what is computed from zeros lands on
  the same few pages, which stay resident. The exception is bwa's first two seconds, when most of the
  index is missing and two guesses in three are wrong.
- On real nodes, 96 guesses in flight, runs of 512 pages and extra headroom changed nothing beyond noise.
- Fetching a page writable when the scout stored to it cut MEGAHIT's write faults from 41,000 to 13,700.

## Knowing when it pays

No access bit says whether a prefetched page was used, and a wrong guess looks like a right one: no
fault. So one guess in 8 to 4,096 is held back, and the thread either faults on it or does not. These
audits cost under 2% of the time, and a wrong one is free.

- With only an account of time, a program whose every guess is wrong still had 6,992 pages fetched for
  28,401 misses: on a small node a random page is soon needed by chance. Hence the three levels of trust,
  at the lowest of which nothing is fetched.
- Audits of pages that read-ahead then fetched counted as wrong, which cost minimap2 its trust. They now
  count as nothing.
- If a second of the scout is worth a second of waiting, bwa's scout turns itself off (toy: 46 s against
  20 s), since it spends about 200 µs for each page. It is worth half, because the job's core is idle then.
- On a crowded machine that is untrue. At load 125, bwa took 33 s with 18 s of scouting. Charging the
  scout four times for waiting on a core made that 29.5 s with 7 s.

## Programs that check what they read

A loop of independent probes that aborts on a wrong value ended every run at its first missing page: 16
pages prefetched of 60,673. Following which values are poisoned would have slowed every instruction. But
an error path is a branch that real data never takes, so the translator has not linked it, and each use
already comes back to the scout's own code. After a death the scout blames such a branch, and takes its
other side from then on. That job went from 16 s to 2.6 s, with 59,711 pages prefetched.

It took two corrections. The error path lies at a lower address, so it ran out of fuel like a loop and
slipped through. And zeros read for a second time pass for real data, which linked the path for good.

## Two faults found on the way

- **A read could put zeros into a job's file mapping.** The agent maps fresh memory and the node then
  registers it. A read of `/proc/PID/mem` in between maps the zero page, which is never missing again. I
  found it by reading the code. A test that provokes it saw wrong bytes in 204 of 300 mappings. The agent
  now drops the range after it is registered. A debugger could have done the same.
- **Scouts starved the cold start.** It did not show at 64 MB. On a 1 GB node with a cold 1.4 GB file,
  right guesses filled the disk's queue with 8 ms reads ahead of the refill's long ones, and the first
  tenth of the job took 48 s, against 25 s with no scout. Guesses now stay off the disk while any node has
  idle memory: 9 s.

## Where it does not help

| Program, not tuned to | Without | With | Scout's time | Why |
|---|---|---|---|---|
| GNU sort, 60 MB | 3.5 s | 2.2 s | 0.3 s | |
| Python, look-ups in a large dict | 14.6 s | 15.3 s | 1.0 s | It calls through the missing object's type. |
| sqlite3, look-ups in memory | 74.5 s | 77.4 s | 1.4 s | A B-tree descent is one chain. |

The 4% lost there is the scout's 32 pages, its samples and noise; I could not separate them.

With four threads the misses overlap already. kraken2 still went from 60.6 to 16.1 s, but minimap2
(10.1, 9.9 s) and bwa (13.8, 15.4 s) gained nothing for 20 s of scouting. That was at load 55, and is
what led to charging for a scarce core. With that, at the same load, minimap2 went from 9.4 to 5.9 s and
bwa from 10.6 to 8.7 s, each for 8 s of scouting.

Most of MEGAHIT's remaining misses have too much computing between them. On the toy, with no account,
its scout took 25 s to find 62,000 pages; with the account, 3 s for 42,000.

## On the night benchmark

Three pairs on a quiet machine gave 520 jobs an hour at the baseline and 953 at `7e4ba18`, which has
the first version of run-ahead (`42f59eb`) and other changes of that hour. Mean times: kraken2 147 to
20 s, bwa 116 to 37 s, minimap2 39 to 14 s, MEGAHIT 117 to 100 s. SPAdes got worse, 44 to 53 s, with
disk faults up from 5,000 to 19,000, as guesses read its cold files piecemeal. Since guesses stay off the
disk, it runs alike with and without a scout.

## Sending a useless scout away

On a chain of pointers with 16 threads, a node without scouts served 145,000 faults where one with
them served 117,000, in one run each at a load of 80. So a scout that delivered under a page for eight
stalls was ended, and tried again after 1 to 8 s. Side by side at a load of 55, two runs each, 16
threads made 22,851 and 21,896 faults a second with that rule, and 22,779 and 24,148 without it. bwa
took 29.1 and 26.4 s against 25.1 and 23.5. It was not kept.

## Keeping the link busy

Later figures, from quiet 8-core VMs. A trace of kraken2 showed 5,000 runs, and the link idle for some
round trips at the start of each. Half were caused by a page that the scout had seen resident while the
agent was already taking it. Most others came when a run had reached its 256 pages and ended.

| kraken2, one run each | Seconds | Runs | Scout's time |
|---|---|---|---|
| As it was | 7.0 | 5,300 | 5.4 |
| Vector registers saved by plain moves, and two jump targets to a slot | 6.6 | 4,600 | 4.7 |
| And pages that leave under the scout are fetched back | 6.6 | 2,200 | 3.5 |
| **And a run goes on as the thread follows it** | 5.8 | 1,600 | 4.1 |
| And one unforeseen stall is forgiven after 8; 32 right guesses | 5.7; 6.0 | 1,000; 1,200 | 3.5; 3.9 |

Two hot return addresses had shared a slot, so kraken2 left translated code 2.6 million times for
nothing. Forgiving gained nothing for bwa or minimap2 either, and was dropped.

## Why bwa and minimap2 stay slow

Both go exactly as fast as their scout. We had taken bwa's misses for a dependent chain, but 70% are
look-ups in its suffix array, which are independent. Each follows 21 steps through resident memory, and
the scout pays a `pread` for every step: 6.8 million lines in all, at 1.7 µs. A `pread` takes 0.75 µs
when everything is cached and 1.2 µs when not, almost whatever its size. `process_vm_readv` is no
quicker, and would wait for a missing page.

| Tried | bwa, s |
|---|---|
| Lines of 256 B, 512 B, 1 KB, 2 KB, 4 KB (the last two with twice the memory) | 11.2, 11.3, 11.2, 11.3, 12.0 |
| Slices a quarter as long; and reports four times as often | 11.0, 10.7; 10.3, 10.7, against 11.0, 10.6 |

A quarter of the lines were also read by the run before, but nothing says which are unchanged.

A scout inside the job's address space would load directly, and by our estimate halve both jobs. Only
protection keys could then keep it from writing, and these machines have none. "No effect" would rest on
the translator, so it was again not built.

## A more generous account

On the night, on a 32-core machine that was 41% idle but slow to wake a core, bwa took 45 s and its scout
fetched only 15,000 pages of 106,000. The account knows a stall only as the node's wait, without the two
wake-ups, and charged four times for waiting on a core. Confining a quarter of the night (12 jobs on 4
workers) to fewer cores of an 8-core VM showed the same. Each pair is from one VM:

| Cores | bwa, s: as it was; worth 6 and no extra charge | All 12 jobs, s |
|---|---|---|
| 8 | 13.5; 13.6 | 183; 189 |
| 6 | 16.4; 16.6 and 18.8; 17.3 | 210; 213 and 237; 233 |
| 4 | 33.1; 25.7 and 29.6; 23.2 | 328; 314 and 269; 284 |

So even with no core to spare the others lose only about what bwa gains, and thrift had bought nothing.
The extra charge is gone, and a second of waiting is worth 4 of the scout's. At 6, runs that cost far
more than they save took over a twentieth of the time.

We expected that to win on the 32-core machine, with its idle cores. It did not. In one night each, bwa
went from 48.7 to 38.1 s, but kraken2 from 16.3 to 20.7 and MEGAHIT from 88 to 94: 1,053 and 1,058 jobs an
hour. The generous night ran first, just after the inputs were written, which may have cost it something.
Virtual cores that look idle are evidently not free there. The account was kept, since it spares one job
a large loss, and the others' share of it is spread out.

## Scouts for lines

With pages, kraken2's scout paid a `pread` for each probe. Its later addresses do not depend on the
table, so a *blind* run reads zeros at a patched load and only logs the address. That costs 0.5 µs a
probe, about what the thread itself takes, and eight scouts work for a quarter of the job's time.

Figures from here on are single runs unless it says otherwise. They are `bench/run large-job` with
`--disk none`, 4 lenders and less work, or the night's jobs run the same way. The 8-core VM drifted by a
quarter between equal runs, and the 32-core machine had a load of 25 to 55. Counts are firmer than times.

| Question | Options | Choice |
|---|---|---|
| Who knows which lines are absent? | A map that scouts share; or the node filters every probe | The node, which has the map anyway. A scout needs nothing shared with it. |
| How do probes travel? | A ring in shared memory; the socket, 512 to a message | The socket. A ring needs a doorbell too, and 14 million probes make 27,000 messages. The ring was not built. |
| How far has the thread come? | A counter that the patch writes; a line held back, on which the thread stalls | Held back, one in each half of the lead. The patch stays a plain read. |
| Who decides to start again? | The node, as for pages; the scout | The scout, since the thread may stall on a probe that is still in its batch. |

The first version passed its unit tests and took 11 to 49 s for kraken2, where RAM takes 1 to 2. Traces showed three faults.

- **Runs died in `malloc`.** A run copies the heap piecemeal while its thread changes it, and with zeros
  the two allocate differently. So glibc found a corrupt heap and aborted, after some 300 probes. Growing
  an arena is a system call, which ended most other runs. A prototype that ran on the stalled thread
  itself could not show this. Runs now have their own allocator.
- **Named lines were lost,** and the thread then stalled on each in turn. The scout took that for a
  failure of blindness. It now names them again.
- **The account shut the scout down** after one costly run, and sent no more orders, so it never heard
  that the thread had followed. Blind runs now have an account of their own.

With those mended, one thread's scout started 11 times in 100,000 pairs, not 1,870, and 200,000 pairs took 10.7 s
against 1.8 in RAM. The rest is the node's fetching of 10 million lines.

A thread that has left the trail can stall near one of 4,096 probes by chance, which looked like
progress. Only an exact address after another hit now counts. And on a chain of pointers, each failed
trial named thousands of wrong lines, so the lead starts at 16 and has to be earned.

## Aligners with many threads

I set out to make their scouts cheaper, and found that they should mostly rest.

| 8 threads on 8 cores, 1 GB node: seconds (machine's CPU) | bwa, 9,000 pairs | minimap2 |
|---|---|---|
| Pages, no scouts | 10.8 (48) | 23.6 (77), 22,000 pairs |
| Pages, 8 scouts | 14.2 (75) | 26.0 (101) |
| Pages, 4 scouts | 19.1 (98) | 24.7 (93) |
| Pages, 8 scouts under `SCHED_IDLE` | 18.5 (104) | 25.7 (107) |
| Lines, no scouts | 7.5 (28) | 21.3 (61), 33,000 pairs |
| Lines, scouts that see fetched lines and ask for lines, never resting | 9.4 (56) | 20.3 (94) |

Scouts halve the waits or better, but each wait grows by as much, probably since a thread that wakes finds a
scout on its core. On 32 cores minimap2 with lines took 18 s with scouts and 31 s without, at unequal loads.

A scout of bwa spends 70% of its time in `pread`, at about 3 µs each, where one alone takes 1.2. Every
call takes the job's `mmap_lock` and counts a user of its memory, so eight scouts fight over two cache
lines. A run of 1 ms sees 265 pages and finds 2 missing ones.

No way was found to read a private heap directly from another process. `fork` keeps evicted pages
alive, `process_vm_readv` takes the same lock, and each address depends on the last, so reads cannot be batched.
Copies kept across runs were not built: only a quarter of lines recur. Mapping a node's one copy of a shared
index would work for mapped files, but bwa and minimap2 read theirs into the heap.

| Tried, on bwa alone on 64 MB | Seconds | Scout's time |
|---|---|---|
| Before | 16.3 | 14.3 |
| The run's own `malloc` | 17.6 | 16.6 |
| And a run ends two waits after its last find, not after 20 slices | 17.1 | 14.9 |
| And an account for each instruction that stalls | 16.8 | 14.4 |
| **And it ends after 1.2 waits** | 16.2 | 12.1 |
| Lines of 256 B in the scout, with two waits | 18.4 | 15.2 |
| A guess is worth 1.5 waits, not 4, with two waits | 28.0 | 0.9 |

So the savings are about 15% of the scout, near the noise. The accounts for instructions rest on a trace: in
minimap2 one instruction took a tenth of the scouts' time, and 90% of its runs found nothing. In bwa three
took a quarter, for a third of the usual yield.

The last row was my wrong guess. A scout that takes longer for a page than the wait that it saves still
pays while cores are idle, and harms when they are not. So the worth of a guess now falls with the square of
the machine's load, from 4 waits to half of one. Beside eight busy threads on the 8 cores, the scouts of
bwa, minimap2 and a chain of pointers then worked for 1 to 2 s each in all. `SCHED_IDLE` gained nothing, and could
leave a starved scout holding the job's `mmap_lock`.

The lower worth at first went to the scout's accounts for each instruction too. Beside 26 busy threads on 32 cores, three of four
jobs of independent probes then never got a page ahead, and took 5.8 s instead of 1.2: a cold first run could not pay, and the two
accounts' trials multiplied. Now the load lowers only what the thread's account earns. All 16 jobs take 1.3 to 1.4 s there.
Beside 40 busy threads, 2 of 16 still never start. The figures with eight busy threads were not taken again.

## Windows

Eight scouts on a 1 GB node shared the 48 fetches that suit one on 64 MB. With 192, and leads of 512 pages,
random writes on the busy 32-core machine went from 19.1 to 10.6 s, and from 14.3 to 9.4 s with no regard for the load.

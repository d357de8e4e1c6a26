# Where the time goes

`bench/run night --large --time-use` and `bench/run burst` look at each job from outside, five times a second. The kernel counts a thread's computing and its waits for a core.
The rest goes to what the thread was last seen to sleep for: a page, or a call to the node, such as a read of an index or a line. Threads that wait for each other are left out. A thread that spins for a line counts as computing.

## The large night of 0.6.0

The conditions and the limit are those of [the first comparison](#the-large-night-before-and-after-shards). a335b61c ran in turn with 0.5.0, and every answer was right.
The host took 7, 12 and 7 s from the runs of 0.5.0, and 36, 4 and 30 s from the others. Each run included the rows of the page path below.

| | 0.5.0 | a335b61c |
|---|---|---|
| Jobs an hour | 235, 288, 283 | **298, 326, 302** |
| The night, s; its limit | 107, 87, 89; 17 | 85, 77, 83; 17 |
| Half of the jobs had finished, s | 41, 43, 44 | 39, 37, 38 |
| All but one; the last | 83, 81, 82; 107, 87, 89 | 80, 73, 81; 85, 77, 83 |
| The slowest 1% of waits, ms | 4.0, 5.0, 4.7 | **8.4, 6.9, 8.4** |
| The longest | 58, 102, 55 | 88, 48, 56 |

Every run beat every run of 0.5.0, but the medians differ by 7%, which is less than 0.5.0's own range. Each job in the third pair, which has both medians, before and after:

| | Seconds (in RAM) | Computing | Waiting for a core | For a page | For a line or a read | Link, in | Disk | The loop |
|---|---|---|---|---|---|---|---|---|
| kraken2 | 21 (3.5) | 22% | 32% | 13% | 34% | 12% | 21% | 73% |
| | 21 | 23% | 16% | 14% | 48% | 12% | 23% | 52% |
| kraken2, mapped | 28 (2.3) | 18% | 12% | 42% | 29% | 17% | 33% | 80% |
| | **31** | 16% | 10% | 32% | 43% | 15% | 24% | 62% |
| Four of those | 23 (1.0) | 10% | 4% | 58% | 28% | 12% | 4% | 80% |
| | 17 | 14% | 7% | 58% | 21% | 15% | 2% | 82% |
| bwa | 21 (3.5) | 26% | 28% | 5% | 41% | 1% | 17% | 76% |
| | 20 | 28% | 17% | 8% | 47% | 1% | 18% | 54% |
| minimap2 | 68 (6.1) | 18% | 15% | 8% | 59% | 3% | 9% | 82% |
| | 60 | 20% | 9% | 9% | 62% | 3% | 10% | 56% |
| Random writes | 54 (2.7) | 9% | 6% | 85% | 0% | 34% | 15% | 80% |
| | 52 | 10% | 5% | 85% | 0% | 35% | 15% | 71% |
| MEGAHIT, which fits | 11 (6.3) | 86% | 14% | 0% | 0% | 0% | 0% | 2% |
| | 9.3 | 90% | 8% | 2% | 0% | 0% | 0% | 6% |

**The nodes still mostly wait.** No link or disk is over two fifths busy. The machine spends about 1,560 s of CPU, of which the programs need 139.

**The last two have the most work, and start late,** after 20 and 30 s. minimap2 [waits for lines that nobody foresaw](../decisions/mappers.md#the-pace-of-batches), and random writes [is bound by eviction](../decisions/patches-on-shards.md#eviction-binds).
The latter starts when mapped kraken2 ends, which is the one job that is slower than in 0.5.0, by 8% in the median.

The page path in the same runs, in thousands of pages a second:

| `bench/run shards --reads uniform` | 0.5.0 | a335b61c |
|---|---|---|
| 64 threads, on a heap | 35, 33, 33 | 66, 71, 73 |
| on an index | 33, 37, 36 | 97, 110, 103 |
| At a fast site, on a heap | 28, 28, 21 | 60, 65, 60 |
| on an index | 35, 19, 19 | 105, 111, 98 |
| 64 threads that write | 14, 13, 14 | 50, 52, 50 |
| 8 threads | 27, 27, 28 | 29, 29, 28 |

So a process of 64 threads gets two to five times the pages. The night's jobs have 8 threads, and gain little.

## The large night, without the workers

The conditions and the limit are those of the next section. 2ac8eea6 ran in turn with 0.5.0, and every answer was right. The host took 15, 3 and 3 s from the runs of 0.5.0, and 2, 5 and 1 s from the others.

| | 0.5.0 | 2ac8eea6 |
|---|---|---|
| Jobs an hour | 276, 299, 312 | **260, 267, 293** |
| The night, s; its limit | 91, 84, 81; 17 | 97, 94, 86; 17 |
| Half of the jobs had finished, s | 41, 40, 39 | 46, 52, 39 |
| All but one; the last | 85, 76, 78; 91, 84, 81 | 86, 82, 79; 97, 94, 86 |
| The slowest 1% of waits, ms | 5.0, 4.6, 4.9 | 5.8, 6.3, 5.5 |
| The longest | 129, 52, 70 | 84, 76, 56 |

Each job in the second pair of runs, before and after. The last column is the typical wait.

| | Seconds (in RAM) | Computing | Waiting for a core | For a page | For a line or a read | Link, in | Disk | The loop | µs |
|---|---|---|---|---|---|---|---|---|---|
| kraken2 | 18 (3.2) | 24% | 25% | 16% | 34% | 14% | 26% | 73% | 424 |
| | **31** | 15% | 7% | 7% | 71% | 9% | 16% | 56% | 504 |
| kraken2, mapped | 24 (2.3) | 19% | 9% | 46% | 26% | 20% | 36% | 79% | 624 |
| | **52** | 11% | 6% | 19% | 65% | 11% | 15% | 62% | 480 |
| Four of those | 21 (1.0) | 10% | 4% | 59% | 27% | 13% | 7% | 78% | 1,232 |
| | 18 | 13% | 4% | 59% | 23% | 15% | 2% | 77% | 616 |
| bwa | 20 (3.1) | 27% | 26% | 5% | 42% | 1% | 18% | 76% | |
| | 16 | 33% | 10% | 8% | 50% | 2% | 22% | 55% | |
| minimap2 | 65 (6.0) | 19% | 13% | 8% | 61% | 3% | 9% | 81% | 164 |
| | 64 | 16% | 8% | 7% | 69% | 3% | 8% | 54% | 392 |
| Random writes | 52 (2.7) | 9% | 5% | 86% | 0% | 36% | 16% | 82% | 1,568 |
| | 48 | 11% | 6% | 83% | 0% | 39% | 16% | 76% | 704 |

The nodes still mostly wait. bwa is [cured](../decisions/sweeps.md#fills-and-why-bwa-lost), and both kraken2s lost by the thread for lines, until it [sent fewer batches](../decisions/mappers.md#the-pace-of-batches).
Those have the most work: minimap2 [waits for lines that nobody foresaw](../decisions/mappers.md), and random writes [is bound by eviction](../decisions/patches-on-shards.md#eviction-binds), although scouts foresee nine tenths of its misses. The next section is wrong about that.

## The large night, before and after shards

Seven jobs on three of sixteen nodes of 1 GiB, under the test conditions, on 32 quiet cores with Linux 6.18. The builds ran in turn, three times each, and every answer was right.
The host took 32, 14 and 5 s from the runs of 0.5.0, and 14, 5 and 94 s from the others. That build, 5f558b78, still hid most faults from scouts while shards ran.

| | 0.5.0 | Shards and sweeps |
|---|---|---|
| Jobs an hour | 282, 250, 286 | 261, 257, 257 |
| The night, s | 89, 101, 88 | 97, 98, 98 |
| **The limit,** s | 17 | 17 |
| Half of the jobs had finished, s | 44, 41, 38 | 38, 35, 35 |
| All but one; the last | 85, 81, 85; 89, 101, 88 | 91, 86, 97; 97, 98, 98 |
| The slowest 1% of waits, ms | 5.8, 4.2, 4.4 | 5.6, 5.2, 7.6 |
| The longest | 119, 66, 119 | 56, 67, 56 |

The limit is a third of this sum: 27 s of the jobs in RAM, 22 s to read three indexes from disk once, and 2 s to write a table's overflow.

Each job in its middle run, before and after. Shares are of the threads that were not idle, and of the job's time for its node's link and disk.

| | Seconds (in RAM) | Computing | Waiting for a core | For a page | For a line or a read | Link, in | Disk | The loop |
|---|---|---|---|---|---|---|---|---|
| kraken2 | 19 (3.5) | 24% | 29% | 16% | 31% | 13% | 24% | 73% |
| | 16 | 30% | 11% | 13% | 46% | 16% | 28% | 72% |
| kraken2, mapped | 27 (2.5) | 17% | 10% | 47% | 26% | 17% | 28% | 79% |
| | 24 | 20% | 12% | 40% | 28% | 19% | 32% | 82% |
| Four of those | 21 (1.1) | 11% | 4% | 60% | 26% | 13% | 6% | 79% |
| | 20 | 13% | 9% | 62% | 16% | 13% | 2% | 81% |
| bwa | 20 (3.3) | 30% | 17% | 11% | 43% | 1% | 19% | 74% |
| | **32** | 18% | 14% | 29% | 39% | 4% | 23% | 80% |
| minimap2 | 67 (6.8) | 19% | 15% | 8% | 58% | 3% | 9% | 80% |
| | 73 | 18% | 14% | 6% | 63% | 3% | 6% | 81% |
| Random writes | 55 (3.4) | 9% | 5% | 86% | 0% | 34% | 15% | 81% |
| | 59 | 9% | 6% | 85% | 0% | 31% | 13% | 77% |
| MEGAHIT, which fits | 8.5 (6.8) | 84% | 16% | 0% | 0% | 0% | 0% | 12% |
| | 8.5 | 94% | 4% | 2% | 0% | 0% | 0% | 7% |

**The nodes mostly wait, for round trips.** No link or disk is over a third busy. The loop's share includes its polling. The machine spends 1,650 s of CPU, of which the programs need 152.

**The last two have more work, and shards do not help either.** They start after 15 to 35 s, and then decide the night.

- minimap2 waits for lines, and shards rest while a process's lines are open.
- Random writes has eight threads with one page in flight each, at about 45,000 pages a second. That is near what eight threads can ask for at 150 µs. Only lines or scouts can shorten it.

## On 192 machines, with shards

This is the next section's burst, with the same kind of machines, nodes and jobs. It had 192 machines and not 500, which was what the budget left. The build was 68d29620 with [the fix of a hang](../bugs/lines-without-reviews.md), and it ran once.
**All 96 jobs ended with the right answer, and every record was kept.** The hosts took 7% of the cores, against an eighth. So part of the gain is the machines' and the smaller size's.

| | All | kraken2 | kraken2, mapped | minimap2 | Random writes |
|---|---|---|---|---|---|
| Jobs | 96 | 24 | 24 | 24 | 24 |
| Seconds in RAM | 1.4 | 1.0 | 0.5 | 2.0 | 1.7 |
| **The limit,** s | about 5 | 4.6 | 4.1 | 5.6 | 2.7 |
| MB that came in | | 92 | 1,393 | 1,377 | 928 |
| **Half had finished,** s (before) | **39** (99) | 21 (119) | 71 (94) | 48 (111) | 28 (51) |
| 90% | 83 | 32 | 118 | 55 | 34 |
| The last | 204 | 36 | 204 | 58 | 39 |
| Threads computed | 3% | 15% | 2% | 3% | 1% |
| waited for a core | 5% | 8% | 4% | 4% | 6% |
| waited for a page | 84% | 55% | 86% | 79% | 92% |
| waited for a read or a line | 8% | 23% | 8% | 15% | 0% |
| Threads that were not idle | 3.3 | 1.0 | 1.9 | 4.4 | 6.8 |
| The link was busy, in; out | 12%; 13% | 2%; 11% | 11%; 15% | 14%; 10% | 16%; 14% |
| The disk was busy | 5% | 5% | 4% | 3% | 8% |
| Cores busy, of 2; the daemon's | 1.2; 0.6 | 1.0; 0.4 | 1.3; 0.7 | 1.3; 0.4 | 1.3; 0.5 |
| Faults from disk | 3% | 0.5% | 2% | 2% | 10% |

A wait for a page took 2.5 ms in the median, 21 ms for the slowest 1% and 217 ms at most. Seven of 424,000 faults waited over 50 ms before their disk read, and none over 68 ms.
The limit and the link's share take the earlier 200 MB/s, which was not measured again.

**The machines still mostly wait for round trips,** and half of the jobs took eight times the limit.

**The last nine were all mapped kraken2,** which has two busy threads and 14,000 to 61,000 waits of 2 to 5 ms.

- The very last was on a machine whose host took 0.8 of its 2 cores. Its median wait was twice the others'.
- The two before it, of 118 and 127 s, had only 3,500 lines, where quick ones had 320,000. They fetched whole pages instead, 4.5 GB against 1.2. Why their trial of lines ended was not traced.
- None stood still, so the possible hang of the next section did not recur.

## On 500 machines, before shards

**The question.** On one machine, hundreds of overflowing jobs would only wait for cores. When half of a site overflows at once, how long do half, 90% and all of its jobs take, what do they wait for, and why are the last ones last?

**The size.** The brief has 800 nodes of 64 GB. No more than 500 machines were to be had. They were VMs of 2 cores, with nodes of 512 MB and `always_borrow`.
Their network was tunnelled on their own cores, with round trips from 2 ms and about 200 MB/s. Their hosts took an eighth of the cores. So this is a far slower site than the test conditions.

250 machines each began one job of 1.4 times the node, in the same second and cold, with 3% of the large night's reads. The build was f9a1a276, and it ran once.

| | All | kraken2 | kraken2, mapped | minimap2 | Random writes |
|---|---|---|---|---|---|
| Jobs | 250 | 62 | 63 | 63 | 62 |
| Right; cut off at 240 s; wrong | 248; 2; 0 | 62; 0; 0 | 62; 1; 0 | 62; 1; 0 | 62; 0; 0 |
| Right, but their records were lost | 51 | 26 | 4 | 21 | 0 |
| Seconds in RAM | 1.5 | 1.3 | 0.6 | 2.3 | 1.7 |
| **The limit,** s | about 5 | 4.9 | 4.2 | 5.9 | 2.7 |
| MB that came in | | 1,776 | 1,287 | 2,098 | 842 |
| **Half had finished,** s | **99** | 119 | 94 | 111 | 51 |
| 90% | 125 to 240 | 125 to 240 | 119 | 125 to 240 | 85 |
| The last | over 240 | under 240 | over 240 | over 240 | 136 |
| Threads computed | 2% | 3% | 2% | 2% | 1% |
| waited for a core | 3% | 2% | 2% | 3% | 4% |
| waited for a page | 77% | 68% | 46% | 69% | 95% |
| waited for a read or a line | 19% | 27% | 50% | 26% | 0% |
| Threads that were not idle | 3.1 | 1.0 | 1.8 | 3.8 | 7.0 |
| The link was busy, in; out | 8%; 7% | 8%; 5% | 7%; 6% | 10%; 6% | 8%; 10% |
| The disk was busy | 4% | 2% | 1% | 3% | 13% |
| Cores busy, of 2; the daemon's | 1.0; 0.4 | 0.8; 0.3 | 1.0; 0.4 | 1.0; 0.4 | 1.0; 0.5 |
| Faults from disk | 4% | 0.5% | 0.4% | 4% | 20% |

A wait for a page took 3.2 ms in the median, 38 ms for the slowest 1% and 1.9 s at most.

The limit is the time in RAM, and the time that the link needs for the index once, or for a table's overflow.
The shares are of the 197 records that were kept, over their first 115 s.

**The tail is known only roughly, by our own mistake.** The longest records were too large to be copied off their machines, which were given back before we noticed. Only a job that ended rightly, after about 125 s, has so long a record. Records are now shorter.

**The machines mostly waited.** No core, link or disk was more than half busy, and half of the jobs took 20 times the limit.

- One thread loads an index, and it came at 4 to 25 MB/s. That was the first 65 s of one minimap2's 112, and nearly all of a kraken2. At 2 to 4 ms a round trip that is only a few pages in flight. A stream's window should follow the round trip.
- Each machine took in two to three times its index, and sent out over a gigabyte. Why was not traced.
- The last ones were on slower machines. A job's time went with the share of its cores that its host took: the correlation was 0.92 for random writes, 0.80 for mapped kraken2 and 0.46 for minimap2, and none for loaded kraken2.
- One mapped kraken2 had touched only 252 MB after 240 s. Its machine's counters were not kept, so a hang is not ruled out.

**A lender with one core is useless there.** In a trial with eight machines, such lenders held 35 MB of 1.5 GB, and over three quarters of the faults went to disk. The tunnel filled their core, which `ServingLimit` takes for the machine's own work. With two cores they kept their pages.

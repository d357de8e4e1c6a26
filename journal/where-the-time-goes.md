# Where the time goes

`bench/run night --large --time-use` and `bench/run burst` look at each job from outside, five times a second. The kernel counts a thread's computing and its waits for a core.
The rest goes to what the thread was last seen to sleep for: a page, or a call to the node, such as a read of an index or a line. Threads that wait for each other are left out. A thread that spins for a line counts as computing.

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

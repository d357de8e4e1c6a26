# What binds the mappers, and a thread for lines

**Result.** minimap2 alone on its node takes 47 to 50 s, where the target was 20. What binds it is known, and not cured. The thread for lines at first [lost in the large night](#the-thread-lost-in-the-night), and now [sends fewer batches](#the-pace-of-batches).
The figures are single runs of `bench/run large-job NAME --unsealed` on 32 quiet cores, whose host took at most 6 s from a run, unless they say *loaded*. No run was alternated with the earlier code, and each had one or two of the changes that were then taken out.
All are from before a fill evicted its oldest regions.

## minimap2, second by second

220,000 pairs on a node of 1 GB, 6.5 s in RAM. Counters were printed every 2 s.

| Seconds | Phase | Lines a second | Waits a second | What binds |
|---|---|---|---|---|
| 0 to 8 | It loads its index, and walks it once. | | | The disk writes 800 MB. |
| 8 to 12 | Patches spread, and the first surveys fail while scouts translate. | 25,000 to 100,000 | 5,000 to 8,000 | Surveys |
| 12 to 27 | The first batch | 170,000 to 250,000 | 6,000 to 12,000 | Threads wait half of the time for the 3% to 7% that is not foreseen, at 360 to 500 µs each. Scouts work three quarters of the time, at 26 µs a line. |
| 27 to 31 and 41 to 45 | The ends of both batches | 55,000 to 90,000 | 13,000 to 18,000 | Probably stolen work: all threads draw items from one counter, so every scout runs them all. That is about the pace of one scout. |
| 31 to 41 | The second batch | 115,000 to 140,000 | 11,000 | 45 surveys a second start. Why those of some threads keep failing was not found. |
| 45 to 50 | It frees its index. | | | One thread's faults |

On a loaded machine, three quarters of the unforeseen lines were read by two loads: a minimizer's positions, and the reference's bases. Reads in repeats have long chains of those, which one phantom follows in turn.

**The next steps,** by these figures: scouts that divide a shared counter's items (up to 6 s), the second batch's surveys (4 s), and phantoms that split again inside a long item. bwa needs the last too.

## Each change

| Change | Evidence | Kept |
|---|---|---|
| Six failed surveys are forgiven for each scout | Loaded: seven first surveys failed, and the account then allowed none for 3 s, at 4 µs a stall. The large night's 73 s are what minimap2 would take without scouts, so that is the suspect there. **The night was not run.** | Yes |
| A third of each wait goes to trials until runs have lost a second | It did the same, but runs that only lose took 31% of the time in a unit test, against under 20%. | No |
| A thread for each process's lines | 55,000 pairs: 20.9 s against 22.8, and a wait takes 0.5 ms against 1.25. kraken2 on 512 MB: 10.6 s against 10.5, at a million lines a second both ways. The daemon uses 6 s more CPU, since the thread polls while cores are idle. | Yes |
| Phantoms end after 8,192 branches without a miss | Scouts worked 8.0 s in every 2 s against 13.0, and the job took 21.5 s against 20.9. They then idled at their full lead. So **scouts' speed does not bind.** | No |
| The same by a quantile, and only while the scout is behind (e1b640b4) | 49.5 s against 47.7, and the same CPU. It seldom applied. | No |
| Surveys hold their thread for 25 ms | 47.1 s against 49.5, with 17 first failures against 57. But the p99.9 rose from 5 ms to 9, and to 25 when only failed surveys were followed by long holds. | No |
| Messages 60 µs apart, not 25; scouts with 4 MB of copies | 21.1 and 20.4 s against 20.9 | No |
| Blind lines linger for 150 µs, not 500; a blind lead that shrinks slowly | kraken2: 14.5 and 11.1 s against 10.9 | No |
| A short load's stub stands for the next load too (6c288ce8) | bwa's four loads without lines each follow a load of three bytes, whose jump borrows them. But their faults also bring hot pages back. Loaded, 7,000 pairs on 256 MB: 559,000 lines and 376,000 waits, against 372,000 to 397,000 and 169,000. Other changes lay between those runs. On quiet cores, 13,500 pairs on 512 MB took 55 s. | No |
| Every fourth wait brings its page (2f32ebe0) | Loaded, with the last change: 871,000 and 982,000 lines. The victims are probably hot pages, whose hits nobody sees. | No |
| Every second wait brings its page, while evicted pages miss less than others (401128d4) | minimap2 waited 330,000 times against 413,000, and took as long. bwa's verdict turned against it after 11,000 pages. | No |
| A process gets eight scouts until one has helped | 24 threads of dependent reads had 19 scouts. Each new scout has five trials of 12.5 ms, which were probably the 74,000 runs in [shards.md](shards.md). Not timed. | Yes |

## The thread

| Question | Options | Chosen, and why |
|---|---|---|
| How does it find a page's lender? | The shards' offers and locators. A note that the loop makes when it fetches the page's first line. | The note, of 16 bytes for each 4 KB. Offers exist only in stripes, and aliases lack checks for lines. The loop's way already resolves imports, and leaves out mirrors and lines that need a second check. |
| Who withdraws lines? | A handshake. The loop itself. | The loop clears the marks and notes, and then empties tags by compare-and-swap. The thread sets a tag and then reads the note, so one always sees the other. |
| Small nodes | No lines. The same steps on the loop. | The loop makes the steps, and every line is handed back. So there is one cache policy, and LineClient stays. |

It took about 850 lines, so with [written lines](written-lines.md) gone, `src` has still grown. kraken2 is bound by its waits, 14,000 a second, and not by the thread. Several jobs on a node, where the loop was shared, were not timed.

## The thread lost in the night

There kraken2 took 30 s and its mapped twin 46, against 18 and 26 in 0.5.0. The last row is the cure.

Each row is one run of 8ff11803 with one change, on 32 quiet cores with Linux 6.18. The host's share was not recorded. The lower rows ran only the night's first three jobs.

| Change | kraken2; mapped, s | Lines awaited, thousands |
|---|---|---|
| None | 30; 43 | 154; 280 |
| No failed survey is forgiven | 29; 48 | 184; 316 |
| Lenders serve on threads however busy the cores | 28; 49 | 176; 336 |
| No thread: the loop fetches | 23; 32 | 42; 62 |
| None, with three jobs, twice | 26, 27; 36, 39 | 150, 172; 243, 279 |
| The thread ignores the node's window and cap | 24; 41 | 138; 267 |
| It always polls | 27; 41 | 173; 309 |
| It reads its socket 16 times a step, not twice | 28; 39 | 168; 274 |
| Eight times the room for probes | 32; 44 | 215; 337 |
| A step every 400 µs | 41; 59 | 288; 428 |
| Blind batches wait 3 ms more for 96 lines | 21; 30 | 86; 168 |
| **`LinePace::kLinger` is 2 ms, not 0.5** | **19; 27** | 82; 135 |

The thread filled its core, and spent 39% of it in releasing a kernel lock with interrupts off, which we take for waking lenders. It sent too many small batches, and so fell behind its scouts.
On Linux 7.3, with one job and 15 lenders, the loss was 3% to 20%, so those trials hid it. We first blamed the forgiven surveys, and then the lenders.

## The pace of batches

A batch of blind lines now lingers for 2 ms, not 0.5. Batches of lines that are wanted soon leave 60 µs apart, not 25, and within 1 ms, not 0.5. The thread stays.

Each row is one large night on 32 cores with Linux 6.18, and every answer was right. **The host was busy,** so a tenth between two rows means nothing. Times are in seconds.

| Linger, ms; spacing, µs; its bound, ms | Also | The host took | bwa | kraken2; mapped; four | minimap2 | Random writes | Jobs an hour |
|---|---|---|---|---|---|---|---|
| 0.5; 25; 0.5 | | 80 | 21 | 41; 60; 22 | 64 | 55 | 240 |
| 2; 25; 0.5 | | 59 | 21 | 29; 37; 18 | 71 | 58 | 253 |
| The same | The thread always polls. Fewer shards | 30 | 18 | 22; 32; 16 | 67 | 51 | 284 |
| The same | Scouts get more memory, and their time counts less. | 95 | 19 | 24; 36; 20 | 68 | 63 | 255 |
| The same | No thread. Shards are heard every 400 µs. | 22 | 20 | 25; 34; 25 | 76 | 52 | 251 |
| **2; 60; 1** | A page for 256 lines, not 1,024. Shards have more credit, and are heard every 400 µs. | 105 | 18 | 26; 41; 21 | 57 | 52 | 274 |
| 4; 100; 2 | Shards have more credit. | 171 | 28 | 32; 41; 22 | 57 | 56 | 259 |
| The same | No thread. More shards | 3 | 20 | 24; 31; 26 | 60 | 48 | 302 |

**The linger by itself** takes about a third off both kraken2s. It does not apply to minimap2's and bwa's exact lines.

**The spacing** was timed again on a quiet host, which took at most 4 s from a run. minimap2 ran cold with 13 lenders, beside random writes on another cluster. Most runs also had one of [these changes](patches-on-shards.md#eviction-binds).

| Spacing, µs; its bound, ms | minimap2, s |
|---|---|
| 25; 0.5 | 58.6 |
| **60; 1** | 55.9, 52.5, 57.3 |
| The same, and a page for 256 lines; for 4,096 | 53.6; 55.9 |
| 120; 2 | 52.9, 52.1 |

So it gains about 5% there, from one run of the old pace, and 15% in the busy nights. The widest may gain 5% more. It was not taken, since bwa's only run at such a pace with the thread took 28 s, though on the busiest host.

**The thread** makes the typical wait 0.2 to 0.6 ms in most jobs with lines, against 0.4 to 2.4 without it. Four jobs on one node take 16 to 22 s, against 25 and 26.
It costs the workers' daemons 20 to 170 s of CPU a night. Its gain in jobs an hour is not proven: the best night had no thread, and also the only quiet host.

**What still binds minimap2,** by counters of the first quiet run:

| Seconds | What |
|---|---|
| 12 | It loads its index from the disk, walks it, and starts its threads. |
| 4 | Surveys fail. |
| 14 | Scouts work nine tenths of the time, for 150,000 to 200,000 lines a second. The threads still wait 7,000 to 11,000 times a second. |
| 20 | Lines fall from 140,000 a second to 70,000, while waits rise from 11,000 to 20,000. |

In RAM it takes 6 s. The waits that nobody foresees need the next steps above, and no constant that was tried removes them.

## Not built

- **Shards beside open lines.** These programs fetch 300 to 7,000 pages a second then, where a shard saves 15 µs of a wait. A shard would have to withdraw lines before each install, stop their use before each read that might be an event, and exclude the loop's marking.
- **Lines for kallisto by default.** Its source (af4ea16) has none of [the usual ways](listed-programs.md) to read its code. But on a loaded machine it met a cap of 100 s with `--lines auto`, so no gain is known.
- **Several scouts for a thread,** and a thread that spins for its line.

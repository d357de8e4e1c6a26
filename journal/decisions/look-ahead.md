# Looking ahead on the waiting thread

**Result.** A thread that waited for a line interpreted its own code to find the next ones, which about halved minimap2's time.

**Replaced.** It was deleted in 0.3.0, and [phantoms](phantoms-on-lines.md) now do its work.

## The problem

minimap2 with 8 threads, on an index of 1.4 times its 1 GB node, took 16 times as long as in RAM. It misses about 14 times for each
pair of reads, and each thread waited for those in turn. Three things kept scouts and lines from helping.

- It builds its hash tables in its heap, so its first evictions are all dirty. The trial of lines took that for a program that writes.
- Its trials fell into its loading, failed there, and the next came 4 and then 60 s later.
- A look-up reads five places, and a scout pays a `pread` of 1.5 to 3 µs for each. It is as slow as the waits that it would save, needs a
  core of its own, and each run costs two wake-ups.

## Options

| Option | Verdict |
|---|---|
| Scouts that see fetched lines | Built earlier, as [run-ahead.md](run-ahead.md) tells, and removed in 2180a54. |
| A scout that shares the job's memory, and runs translated code | Not built. One wrong translation could change an answer. |
| **The waiting thread interprets its own code** | Chosen. It has the registers, the memory and an idle core, and nobody is woken. An interpreter cannot store outside itself, whatever the code is. |

It is what a processor's run-ahead mode does, with a round trip in place of a cache miss. Scouts read zeros for missing data. The
interpreter marks such values as unknown, for one byte a register, and so never follows a wrong pointer. A branch on unknown data
goes its usual way, and the other way if it comes round again with nothing found, which ends loops.

The hard part is reading. A run gets every lock, so it comes to memory that another thread is unmapping. A handler for `SIGSEGV` would show
to the program, and a system call for each load is what makes scouts slow. So the node publishes the readable mappings, and the
agent's memory calls wait for runs to end. That is sound only because a process with raw memory calls gets no lines.

## Results

`bench/run large-job` on 32 quiet cores, four jobs side by side with 8 cores each, with throw-away switches, just before 26f175c. One run each.

| minimap2, 80,000 pairs, of which loading is 10 s | Seconds | Waits | CPU s: job, daemon, scouts, lenders |
|---|---|---|---|
| Mostly pages, with scouts | 57, 70 | 354,000, 507,000 | 46, 74, 119, 46 |
| Lines, and runs that end after 128 slices without a find | 41 | 405,000 | 114, 40, 12, 38 |
| After 32 | 44 | 405,000 | 101, 48, 1, 41 |
| After 32, and seeing scouts too | 42 | 370,000 | 86, 43, 16, 37 |
| After 32, and the thread yields in place of sleeping | 43 | 395,000 | 124, 42, 1, 38 |
| **After 8** | 42 | 421,000 | 60, 51, 3, 38 |

On a loaded machine, 55,000 pairs with lines waited 800,000 times without looking ahead and 240,000 with it, for the same lines.

The first guess was that bwa would gain as much. It does 50 µs of work between two misses, and the interpreter is about ten times slower
than the processor. It took 25.1 s against 28.2, for 104 s of CPU against 42. So a find now pays for only 16 slices.

## Which pages to promote

One waiting line in 32 brought its page. Under even misses that only swapped one page for another, each a write of minimap2's heap to
the disk, and under skewed ones it learnt too slowly: 17.2% of dependent reads missed, against 12.4% with pages. Now a page comes when it
has missed four times in quick succession, which under even misses is one in 200.

## What is left

On a VM of 8 cores, the whole minimap2 job of 220,000 pairs took 54.6 s at 26f175c, against 5.9 in RAM.

| Part | Amount |
|---|---|
| Loading, on one thread. It builds 1.4 GB of tables, and what does not fit must be on the disk before it is lent. | 10 s |
| Round trips, one after another on each of 8 threads: 1.16 million, at 172 µs in the median | 25 s |
| The program's own work on the reads | 3 s |
| The rest, which we take for waits for a core: the job, its daemon and the lenders use 270 s of CPU | 17 s |

On the same VM half an hour later, alternated with b0467c2, 6c18441 took 66 to 72 s against 122 to 138. That is 1.8 times, where the aim was 2. The waits were
as many and nearly as short as above, and the job, its daemon and the lenders used 350 s of CPU.

Five round trips a pair are about the depth of its searches: a key, its value, a list of places, and the reference for each read. Fewer
would take runs that cross into the next pair, through an alignment that the interpreter cannot follow. Its 5.1 million lines go to eight
lenders in ones and twos, and so cost the daemon 20 µs each and the lenders 12, where kraken2's batches cost 2.

bwa waits 594,000 times for 726,000 lines, in 21 s. That is 13 s of round trips on each thread, beside 4 s of work. Only a scout
as quick as the processor, which reads the heap in place, could overlap those.

## One thread

On a node of 64 MB with one thread, `--lines always` takes minimap2 19.8 s and bwa 27.1, against 8 to 9 and 17 with pages and scouts. Most
of minimap2's waits are then at loads that cannot be patched, and no scout runs. So the trial is right to end there. Resting only 1, 2
and 4 s between trials, which the large jobs need, cost these 2% to 12%. A process with few threads now rests 8 s and then a minute.

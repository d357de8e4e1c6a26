# Checking the promises from outside

The checker in `tests/promises` was written from the promises and the manual, before its author had read
any of `src/`. The code was read only afterwards, to write the mutants.

## Who knows the right answer

A client could check its own reads. But a paged job keeps its expectations in paged memory, and a
crash takes them with it. So clients only stamp and record, with one unbuffered `write` an access.
That costs a few microseconds beside a fault of 150 or more, and a job that reads zeros just before it
is killed cannot hide it. The price is that run-ahead stops at each system call, so only the genomics
round exercises it.

Each 2 KiB cell has one writer. The model is then a set of possible values for each cell, with no
search over orders, while four threads still write to one page and reads race writes.

## What the mutants taught

The first version caught one mutant of four.

| Mutant | Why it got through | Change |
|---|---|---|
| `version` | 100 random network faults never left a lender with an old version that its owner took for the new one. That needs a push to be overtaken by the same page's next push, within the 512 messages of the replay window. The hundreds of rejected pages in those runs were damaged packets. | The round `stale`: a 1 MiB heap rewritten and paged out in a loop, with delays of 50 to 200 ms that last 20 to 60 ms. In 60 faults the product rejected 132 pages, and the mutant gave 1,710 wrong reads. |
| `boot-id` | The guess was that it would give stale pages. It does not: the owner's table of copies dies with it. Instead a restarted node is ignored until its sequence numbers catch up, 15 s in one run, and the check allowed 30. | Recovery is bounded at ten epochs, and a boot id may not recur. |
| `sync` | It was seen, but as a failed request rather than as lost data. | A volume that cannot be opened or read breaks `saved`. |

## What it found

| Finding | How | Outcome |
|---|---|---|
| After `fork`, a job was charged twice its node's memory: 30.9 MiB of 16. | Every forking job | Fixed: a fork waits for room. |
| A volume that opened while its disk failed writes stayed read-only while it had clients. It was first reported as lasting until a restart, from the log alone; a direct test corrected that. | Twice in 4,200 faults | Fixed, and the fault `bad-start` added. |
| A node's own pages passed its limit by 1 to 112 pages. | 13 answers of `status` in 4,200 faults | Three causes fixed: two double charges, and scouts started without room. Not seen in the next 2,200 faults. |
| `cluster partition` and `heal` fail if a node dies meanwhile. | About once in 2,500 faults | Fixed. |
| A `heal` brought back a disk fault that `cluster fault` ended in the same millisecond. | 15 jobs ended with no fault on record | Fixed with a lock. |
| With `--corrupt-reads`, a job reads wrong bits from an unsealed mapped file. | 3 jobs in 4,200 faults | At first a stated limit, which the checker counted apart. Now [fixed](#wrong-bits-in-a-file-without-a-seal). |

The counts above are from three seeds on three 8-core machines, whose time of day jumped 290 times
meanwhile. Those runs had 31.9 million job reads, 2.6 million volume reads and 376 deaths of a volume's
owner, and no old version or lost write.

## Wrong bits in a file without a seal

Later reads of a page can be checked against its first, for 4 bytes a page. The first has nothing to
be checked against.

| Option for the first read | Why, or why not |
|---|---|
| Trust it, as the kernel does | Most pages are read only once, so little would be checked. |
| Compare with the kernel's cached copy | There is none on a cold start, and under a simulated disk it would dodge the fault and its cost. |
| Read a sample twice, or check afterwards | The job has had the wrong bytes by then. |
| The same read twice | A fault that belongs to a place in the buffer spoils both alike, as `--corrupt-reads` does. |
| **Twice, the first time with each page's halves swapped** (47cc0e8) | Chosen. It needs no more frames, and also catches a read that delivers nothing. |

It cannot tell damage that is on the disk before the job starts, which `cat` would get too. That takes a
seal. The price, on `hdd`, old and new alternately on the shared machine:

| An unsealed file of 90 MB, three runs each | Before | After |
|---|---|---|
| Read in order | 0.57 to 0.58 s | 1.05 to 1.06 s |
| 20,000 random reads | 0.72 to 0.76 s | 1.20 to 1.24 s |
| The longest wait in those | 24 ms | 41 ms |
| kraken2 with `--memory-mapping` | 9.0, 9.4, 11.4 s | 9.3, 9.9, 12.1 s |

## Timing

On a machine with a load of 160, a job's longest wait was 650 ms with no rule broken, so no bound of
50 ms can be a test there. `make test` instead sets epochs of 5 s and allows 2 s, which still tells a
timeout from waiting for membership. The 50 ms is checked by `run waits` on a quiet machine.

The first own-demand runs began when the job had filled its heap, with only 4.0 to 6.2 GiB of 6.6 hosted.
They gave -4% to +35% with the daemon running and +6% to +13% with it stopped. The run now waits for a
lender that is 90% full. The running daemon is no better than the stopped one, which suggests that
dropping pages and refilling them takes a core from the program. That was not profiled.

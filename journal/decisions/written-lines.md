# Written lines

**Result.** Redirected stores put their words into lines, which made one synthetic job about four times as quick, and cost MEGAHIT up to a half.

**Deleted in 0.6.0.** No listed build used them. With `--lines auto` on a loaded machine they took `random-writes` (3 million steps) from 27 s to 17.5, and jellyfish from 53 s to 52, in one run each.
For that, a page's content could change while it was absent, so shards had to rest while any process's lines were open, and only the loop could drop a line. They were about 500 lines.

## Problem

Eight threads that count k-mers in a table of 1.4 times a 1 GB node took 130 s in b0467c2, and 82 to 124 s with
[patches](patches.md), against 3 s in RAM. Each of 2.7 million misses changed one word, and for that fetched 8 KB, hashed it twice,
installed it and evicted another page. The machine spent 326 s of CPU, so no pipeline of whole pages could get under 41 s on eight cores.

## Options

| Where a patched store puts its word | Verdict |
|---|---|
| In the cached line itself, under a lock or a restartable sequence | Not built. The daemon must take a line back while a thread is stopped, or has left by `longjmp`, and cannot restart another process's sequence. |
| In a message to the daemon | Not built. A compare-and-swap needs its answer, so each would wait for the deciding thread. |
| **In one of the line's four edits, by a compare-and-swap of 16 bytes** | The edit's head names the line, its turn in the cache and the word. The daemon seals the head with one atomic operation, and waits for nobody. |

The store itself runs unchanged on a copy of the word on the stack, so no instruction is emulated. If the swap fails, the stub puts
the registers back and starts again. The cached bytes stay writable by the daemon alone.

A dropped line's edits go into its page's patch, which already had a place in forks, accounting and take-over. So the fault path did not
change. A patch that is made this way has never seen its whole page. But the page's hash is a sum over blocks, so the patch keeps by how much
the hash has moved, and the rebuilt page is still checked.

## What could lose a write

Each has a scenario in `tests/jobs/writers.cc`. Those for forks, protection and take-over were seen to fail without their guards.

- **A fork** copies present pages at once, and the daemon hears of it later. A store to a line in between would reach the child without
  the stores before it. So none begins while the agent knows of a fork, and a process whose libraries may fork by a raw call has no stores
  patched. My first version looked for a fork after reading the word, when one could have come and gone.
- **`mprotect`** raises no event, so the agent also lists what it has made read-only.
- **The daemon's death** leaves edits that are the only copy. The next daemon seals and folds them. It cannot clear the window's tags, so a thread
  takes a sealed edit for a miss. Folding twice changes nothing, since the old daemon may have died halfway.
- **A patch that is written out** while a line is on its way changes the line's base. So the patch's blocks are put in the line's place when
  it is asked for, and stay there whichever answer comes.

## Result

`bench/run large-job random-writes --seed 27` on an 8-core AMD EPYC VM, in turn with b0467c2. The aim was four times as fast.

| | Seconds | The machine's CPU, s | Written |
|---|---|---|---|
| b0467c2 | 140.9, 137.6, 136.9 | 420 to 457 in the first two | 25 GB |
| Written lines (9c2fb62) | 32.0, 33.9, 34.9 | 115, 119, 122 | 1 to 2 GB |

About 4 s of that fill the table and add it up. In the rest the deciding thread sets the pace, at 8 µs for each of 3.6 million lines, where the link would need
0.2. Over a third of its time goes to finding and copying patches, mostly as misses in the processor's caches: each folded line makes a new patch, so that the page's entry is right
at every instant. A seventh goes to waking threads and lenders. The next steps would be to prefetch a probe's patch, and to keep a log of words at its end.

## What we got wrong

- A fifth of the daemon's time went to copying patches, and I began to design a log for them. GCC 12 compiles `std::ranges::copy` of
  `std::byte` to a loop over single bytes. Twelve other places copied pages that way.
- One run in ten got no lines at all, and took 99 s. A survey knew a load again only if all 15 bytes from its start were as before, and those
  can include a neighbour's patch. That is the only such path that I found; the run was not traced.
- Another run had lines but hardly any scouts, and took 94 s. A store learnt which memory it writes only from loads that had missed before it
  was patched. It now learns that later too, and the next fifteen runs were all quick. That run was not traced either.
- To let writers have lines I dropped the trial's rule that a process must write few pages, and did not time an assembler. MEGAHIT with four threads on 64 MB
  then took 152 and 168 s, against 23 to 27 s with `--lines off`. Its sort fills lines one after another and waits for each, so it made 3.4 million misses in place of
  170,000, and the trial took that for progress. Trying a writer only if scouts find its pages gave 31 and 33 s, and then two runs of over 100 s. Also ending patches
  whose written lines are mostly waited for gave 40, 40, 26 and 35 s, with `random-writes` at 28, 25 and 27 s. So MEGAHIT still loses up to a half to repeated
  trials. A longer rest after such an end is the next step.

## MEGAHIT before that change

These runs, at 6c18441, showed the fault. The night has only one-thread MEGAHIT, and the large night's fits, so neither did.

| MEGAHIT, 4 threads, one run each | Seconds | Pages and lines fetched | Waits |
|---|---|---|---|
| Default options | **152.3** | 3,519,000 | 2,468,000 |
| `--lines off` | 28.1 | 172,000 | 38,000 |
| b0467c2 | 27.5 | 168,000 | 24,000 |

A second run with default options was stopped unfinished after 160 s. By mistake it began beside a swap run of kraken2, which was discarded. So were two more
runs beside that one, in which `--lines off` took 23.3 s and b0467c2 23.8 s.

# Lines

**Result.** A few load instructions are redirected to stubs, which fetch 256 bytes in place of a page. kraken2 went from 31 times its time in RAM to 3 or 4.

**Partly replaced.** Only [listed builds](listed-digests.md) get lines by default.

## The problem

kraken2 with 8 threads, on a table of 1.4 times its 1 GB node, took 31 times as long as in RAM. Each of its 5.6 million
misses needs 4 bytes and moved 8 KB, which alone takes 34 s on a link of 10 Gb/s. No tuning of the pager could get below that.
One instruction makes all of those misses.

Figures are from 8-core VMs with nine nodes on each, by `bench/run large-job`, and from one run unless a range is given. Such a VM
drifts by up to 40%: the same job took 3.3 to 5.3 s in RAM.

## How a load gets its bytes without its page

| Option | Result |
|---|---|
| A signal for each load, which emulates it | A throw-away program took 36 to 46 s. Signals end at half a million a second. |
| **A jump to a stub in the load's place** | 12.3 to 13.5 s for the whole job, loading included. |

The jump is five bytes, and kraken2's load is four. Moving the next instruction into the stub too is unsafe, since a branch
or a waiting thread may stand there. So the jump borrows the next bytes unchanged, and the stub goes where they happen to point.

## How the jump is written

| Option | Result |
|---|---|
| Hold all threads by `ptrace`, and write through `/proc` (867979d) | Worked. But a stop cuts a blocked `write` short, and a default must not make a careless program lose output. |
| Two bytes that loop, then the rest, then the first two | Not built: a fork in between leaves the child looping. |
| One compare-and-swap by the agent's thread, inside one cache line (in c731b23) | It never failed, but the manuals ask more of code that another core changes. |
| `int3` first, as the kernel patches itself | Not built: it needs a handler for `SIGTRAP`, and kills a thread that blocks signals. |
| **Move the page aside, change it there, serialise, and move it back** | Chosen. `MREMAP_DONTUNMAP` leaves the file's mapping behind, so threads run the original code meanwhile. A page that anyone else has changed is therefore left alone. |

## How a thread waits

A fault on the load would wake the daemon, but could be answered only with a page. A doorbell page needs a system call and an
event to rearm. So the thread writes its registers into shared memory and sleeps on a futex, and the daemon polls. Nothing has to
wake the daemon: 5 ms after the last request it says that it has stopped listening, and the next miss is an ordinary fault.

## What could give old bytes

Each of these has a scenario in `tests/jobs/probers.cc` that fails without its guard.

- `munmap` and `madvise` return as soon as the daemon has *read* their event, before it has acted. So the whole cache is
  switched off around every read of the userfaultfd.
- "Absent" in the daemon's tables does not mean absent. Half of a page can stay behind its eviction and be written without
  a fault. The first plan was to have eviction report that, but an abandoned load and a fork do the same. So the kernel's
  `pagemap` is asked before a writable page is marked.
- `mprotect` raises no event. The agent keeps a list of what it has made unreadable.

A library's own `syscall` instruction gets past that list.

| Way to notice it | Verdict |
|---|---|
| Ask the kernel at each load | A system call for each of kraken2's 5.6 million misses, and `PROCMAP_QUERY` needs Linux 6.11. |
| `perf`'s records of mappings, whose count a stub could read | They need a ring for each thread or core, and a stub would have to read them all. |
| A seccomp filter | It cannot be removed, passes to children, and takes setuid from them. |
| **Search the code, and give no lines where a call's number is risky or unknown** | Chosen. The number is traced back through moves and jumps within 4 KB, since libgomp keeps `futex`'s in a register. The loader's hook for debuggers pauses lines before more code comes. |

The search reads code as compilers write it. It would miss a `syscall` hidden inside another instruction, or one that a distant or
indirect jump reaches with another number than all the near ways give.

## When it pays

The first rule kept the patches while lines outnumbered pages. That cannot see a program get slower. The present one compares
misses got through each second, before and after. Its first form took the pace just after an index had been streamed in, and
gave bwa 0.8 s, in which a few of the 28 loads that it needs were found: it dropped patches that gained 1.7 times.

At first a process had to fetch 8,000 pages a second to be tried. On a crowded machine scouts give up, kraken2 falls to 4,000,
and it never got the lines that would have cured it: over 60 s against 4 to 7 s.

The pace has a blind spot: a page stays and a line does not, so a program with locality misses more often under lines, at the
same pace. With one thread on 64 MB, minimap2 took 23.6 s against 13.0, and bwa over 60 s against 32. So holding the pace is enough
only for a process whose many threads keep the pager busy. Any other must double it. With that rule, and with
lines and without run side by side, kraken2 takes 3.4 s against 10.8 there, minimap2 16.5 against 15.4, and bwa 23.4 against 19.8.
bwa read under 2,000 lines, but its scout fetched a third as many pages. Whether the trials cause that is not known.

| 8 threads, 1 GB | Pages only | Lines |
|---|---|---|
| bwa, 14,000 pairs | 26.1 and 30.0 s | 15.5 and 16.8 s |
| minimap2, 80,000 pairs, before the present rule | 68.9 s | 59.6 s |
| Dependent reads, 800,000, with filling the table | 20.0 s | 15.8 s |

## Tuning, on kraken2

| Change | Whole job |
|---|---|
| First run. Scouts died inside `malloc`, and a thread then waited for every line. | 94 s |
| Scouts with their own `malloc` | 17.9 s |
| Prefetching the cache's memory eight lines ahead of writing it | 13.3 s |
| A cache of 8 MB instead of 32, to fit the processor's. It was a wrong guess: 25% more lines were fetched. | 15.9 s |
| The same, fetching 64 bytes past a probe instead of 128 | 14.1 s |
| Mapped table: promoting single pages while memory is free; runs of 32 | 17.8 to 19.8 s; 15.5 s |
| Mapped table: fuller packets, and no search for a run's holder (1565f6d, removed) | 16.6 s |

## What is left

The mapped table misses the aim of 5 times RAM, at 6 to 7 times: its plain run loads nothing, and takes 2.2 to 2.8 s. The link would
carry its 7.4 million lines and 120,000 pages in 2.4 s. The daemon's one thread is full throughout. It spends 4 s filling the node,
and then 1.5 µs a line, in a flat profile:

| Share | Where |
|---|---|
| 20% | The kernel's clearing of fresh pages for the job's heap, which is slow in a VM |
| 13% | Waking lenders and threads |
| 25% | Misses of the processor's caches: the line's place, the page's entry and its holder |
| 5% | Checking and decrypting |

Three more things were tried on that loop, on a VM where equal runs took 9.3 to 13.8 s.

| Change, by throw-away switches | Result |
|---|---|
| None | 13.4 and 12.3 s |
| Lines written past the processor's caches, with one fence for 56 | 18.2 and 17.7 s |
| The same, and each run's holder remembered | 21.2 and 12.3 s |
| Huge pages for the cache, in a loop of its own | 24 ns a line against 28, after 150 ms to make them. Not built. |

The slow runs there had a common cause. The table had filled the job's last room, its heap was evicted, and up to 32 loads of that were
patched, each time starting the scouts afresh. Such runs took 14.5 to 16.6 s without any switch. Now a job with scouts leaves that room,
and a few faults among many lines start no survey. The next step is still a worker for each process that owns its cache.

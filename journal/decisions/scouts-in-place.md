# Scouts that read in place

**Result.** A scout's translated code runs in the job's own address space, in a *runner* whose every instruction [is verified](verifier.md). Over half of a scout's time had gone to copying the job's memory.

## The problem

[Scouts that split at a call](split-at-a-call.md) named the right pages and helped no real tool. They copied each kilobyte by `pread` and the pagemap, and 56% to 70% of their time was the kernel's.
A thread follows its scout, so that set the job's time. Reading in place needs a task in the job's address space, and then one wrong store changes an answer.

## What runs in the job

| Option | Verdict |
|---|---|
| The whole scout | Not built. Zydis, a heap and all of the scout would be unverified there. |
| Only translated code, with every exit served outside | Not built. For each miss, minimap2 makes about 25 look-ups that fail and bwa 95, and bwa 5 calls of `malloc` and its kin. A handoff takes 5 µs. |
| Those helpers inside, confined by care | Not built. Nothing would check the compiler's stores. |
| **The helpers inside, and verified too** | They are plain C++. At its start the scout rewrites its own machine code of them: each access gets the gs prefix and 32 bits, and a return address becomes a slot. The rewriter has 100 lines. |

The last depends on the compiler. GCC's vectorizer once loaded a constant from static data, and once an address already had 32 bits. Both were refused before anything ran, and the unit tests fail on that.

A handoff is a system call that the runner's filter passes to the scout, with `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`, so both stay on one core. A round trip took 5.3 to 5.8 µs at load 10, and 11 to 13 at load 186. Futexes were not tried.
The scout follows no pointer in the span, since the job can write there.

[The verifier](verifier.md) came back with the same rules for instructions. Its store of code can now be cleared, its table can be a quarter that is mapped four times, and a link need not be aligned, since the runner stands meanwhile.
The gs base no longer changes with the strand, so the stack pointer is an offset in the span, and gets the program's value only for an instruction that names it.

## What kind of task

| Option | Verdict |
|---|---|
| A thread | A load that races with `munmap` would run the job's handler, or end it. |
| A child without an exit signal | `wait(__WALL)` sees it all the time, and after `exec` the kernel sends SIGCHLD anyway. |
| **An orphan whose first thread has exited** | /proc shows no memory for it. A pipe with `F_SETSIG` kills it when the agent's thread ends. |

While it starts, its first thread does show the job's whole size. A poll that meets that moment would end a Slurm job that has no memory cgroup, so such jobs first got no scouts. Then `OverMemoryKill` killed none of 36 jobs that started 766 runners, and they got them back. The moment is still there.

## Which pages it may read

Lines' map of absent pages would not do: a clear bit there also stands for a hole, a device or shared memory. The daemon keeps two bits a page, and marks a victim when it is chosen, since the agent moves it long before the daemon hears so.
For what is not paged, the scout asks the pagemap, and the answer holds for 100 ms. In 15 to 25 s of minimap2, bwa or kallisto, 0 to 14 loads still met a missing page. The daemon interrupts those, and the strand ends.

## What went wrong

| Seen | Cause and fix |
|---|---|
| minimap2 and bwa got no lines. I took it for scouts being so good that no thread waited. | The runner's code passed for an unusual library. |
| A program that checks its data lost its guesses | Missing lines stayed in a table of 4,096, where their zeros passed for data. The old copies had held 256. Only 16 stay now. |
| A subreaper above the process got the runner from `wait` | I had known, and thought that such programs expect strangers. A wrapper with one `wait` does not. Such jobs get no scouts now. |
| centrifuge, with 100 MB on a node of 96, fetched four times as much | Probably since eight runners' code was charged to the job. Without that charge a shorter run fetches 30,000 pages, against 24,000 before. Phantoms' stacks used to be charged to nobody. |

## Each change by itself

All are single profiles of 2 s, with 8 threads on a node of 1 GB without a disk's delay. The 16 cores were the job's, but the other 16 had a load over 100. They show shares, and are no timings.

| Change | Before | After |
|---|---|---|
| In place, minimap2 on lines: the scouts' cores for each of the job's | | 3.2 |
| One handoff for all phantoms that can go on: the kernel's share on minimap2 | 35% | 21% |
| The same: the scouts' cores for each of the job's, on minimap2 and bwa | 3.2, not taken | 3.4 and 1.9, with the prefetch below |
| New phantoms and the leader ride on those too: handoffs for one of kallisto's items | 3.0 | 1.6 to 2.1 |
| The same: the scouts' cores for each of the job's, on minimap2 and on kallisto's pages | 3.4, 4.2 | 3.0, 3.7 |
| A prefetch at each look-up that fails | | It only moved the wait, which is a walk of the page tables. Not kept. |

The job's own cores include its spinning and faults, so against a run in RAM the ratios are higher. With everything, a scout took 50 µs for each line of minimap2's that it named, and 34 µs for each page of kallisto's.
Half of the time on minimap2 is translated code, whose hottest instructions are the program's own cache misses. Dead registers, longer blocks and a cheaper count of fuel came with the first version, and were not measured alone.

## Not built

- One look-up for several fields behind one pointer.
- Splitting without a handoff. Items of a microsecond still cost one each.
- Passing a scout to another thread. diamond starts new threads all the time, and had 122 runners in 14 s.

# A mapped file is paged from the start or never, and no thread is stopped

**Result.** Whether a mapped file is paged is decided in `mmap`, once, and the node no longer stops threads to replace a mapping.

**Partly replaced.** Now [only indexes are paged](only-indexes-are-paged.md), and a mapping gets [a checked copy](checked-copies.md) in place of going back to the kernel.

## The problem

Release 0.3.0 replaced live mappings in three cases: a file that no longer fitted was taken over, one that got a writer went back, and it was paged again 5 s later.
No call replaces a mapping only if it is unchanged, so the node kept hooks at a gate, and stopped all threads by `ptrace` if the code had raw memory calls.
[Each fix of that brought another bug](../bugs/holds-of-threads.md), and seven tests were still expected to fail: calls were cut short, a debugger's write was lost,
[generated code](../bugs/search-goes-stale.md) got the file's bytes in place of its own memory, and a debugger or [a daemon's death](../bugs/death-at-a-bad-moment.md) ended the job.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| A file that fitted, when memory runs short | Take it over; stop paying and charge what is resident; keep paying | Keep paying. At first that was up to five eighths: see [below](#what-a-tester-found). |
| A file whose writer has gone | Page it again; leave it | Leave it. With the take-over, that removes the only replacement of a mapping that a debugger can write. |
| Raw calls in the code at `mmap` | Page it and detect a race; do not page it | Not paged, unless it is sealed. No event tells of a raw `mprotect`. |
| Such code comes later, or is generated | Give all files back at `dlopen`; keep them | Keep them. One `import` would otherwise take an index out of the limit, and every Java job generates code. |
| A hook that stays past the gate for 3 s | Wait until the writer's time is up; go on | Go on, since its unmap would be found out like a raw one. |
| A daemon dies during a replacement | End the job if anything may have run | Go on. The gate stays closed, and the kernel keeps the events. |

**Why keep paying.** Charging what is resident would have needed no new code, since that is how other unpaged memory is treated. But it covers only three eighths of the node, and
counts a file once for each job. A file of half the node would always have been an excess. So its reservation becomes *firm*: it is paid once for all jobs, and never revoked.
Firm reservations and other unpaged memory together take at most five eighths, so heaps keep three eighths, and a file that fitted is an excess of under three eighths.
Calling only files of under five eighths fitting would avoid that excess, but would page many a job that runs in RAM today.

A file that is left needs no descriptor any more, only its device, inode and size.

## Telling a raw unmap from the agent's own

A paged file's mapping is watched, so whoever unmaps, replaces or moves it causes an event. But the event does not name its thread. If a raw `mmap` has replaced the whole
mapping just before the agent does, the agent's call causes no event, and the node sees what it expects: one unmap of that range. So counting events is not enough.

| Idea | Why not |
|---|---|
| The agent looks whether its call has slept | It may sleep for the mapping lock, above all beside that very raw call, and need not sleep for its event. |
| The node reads only once the agent is seen to wait for its event | It takes `wchan`, or a look at the mappings for each order. A wrong guess hangs the process. |
| A killed helper makes the call, so that it leaves no event | It takes a process, and rests on what the kernel does not document. |
| The agent's range is larger than the program's | It would need spare addresses beside every part of a mapping. |
| The node reads only once the file is in place and `/proc` shows the agent asleep in `mmap` | Not built yet. That would be exact for any size, since nothing else then makes that call sleep. It takes a look at the mappings for each order. |

So the agent replaces each mapping in two parts, cut at a random page. An unmap that touches a claimed order and has any other range ends the job, and so does any move.
The kernel queues an event after it has unlocked the mappings, so a raw call's can come after the agent's. The agent therefore keeps its orders claimed until no event is on its way.
The rule needs no state but the orders, and so also serves the next daemon. Calls on other addresses are not looked at, so `dlclose` beside `realloc` ends nothing.

`test_a_raw_unmap_that_meets_a_replacement_ends_the_job` holds the agent at its `mmap`. Without the cut, none of its five cases is ended by the node.

## Calm without a stop

The kernel refuses to install a page from the start of a raw unmap, move or discard until its thread has woken again. Release 0.3.0 also stopped threads to get a moment without one.

| Program | With stops | Now |
|---|---|---|
| One thread discards without a pause, beside 100 hooks | Not timed | 0.5 to 1.2 s in 11 runs, on 1, 2 and 32 busy cores |
| Twelve threads do, resting 1 ms | Not timed | 0.5 s, twice |
| Twelve threads do, without a pause | Passed | Ended after 65,536 events. It would hang otherwise. |
| One thread moves memory to new addresses without a pause, across a restart | Passed | Ended |

Two remedies were built and taken out. Repeating a refused request for 200 µs after each event did not save the last program on a busy machine, probably because the woken thread gets the daemon's core.
Having the new daemon take every page for present and written got it past its page check, but `LateEvents` still gave up after 4,096 moves, and it loads the whole heap once.
Both programs [run again](calm-without-a-stop.md).

## What a tester found

No wrong byte came from about 4,300 writers beside the C library's memory calls, forks, stops, images and killed daemons, nor from 2,400 rounds of raw calls on a sealed file.
But four correct jobs had lost what 0.3.0 gave them.

| Job | Cause | Fix | Test |
|---|---|---|---|
| A heap of 80 MiB beside an unread file of 70, on a node of 128, made 13,000 reads in 1.5 s. It had made 1,800,000. Java maps 122 MB of modules so. | A firm reservation covered the whole mapping, for good. | It covers the most that its processes have had resident of all files: 1,500,000 reads. | `test_it_takes_room_from_a_heap_only_once_it_is_read` |
| An unsealed file was not paged beside a thread that calls `dlclose`. | Code that could not be read counted as having raw calls. | If the search in memory finds any, the files decide. | `test_code_that_has_gone_from_memory_has_no_raw_call` |
| Nor beside LLVM or libclang. | Their constants and symbols are mapped with their code, and some decode as calls. | In a file only the executable sections are searched. | `test_data_in_the_mapping_of_the_code_is_no_call` |
| Nor with over 16 MiB of code, as NumPy has with OpenBLAS, if the daemon has few capabilities. | It could not open `map_files`. | It then opens the name, if device and inode match. | `test_large_code_is_searched_without_capabilities` |

The resident size of each mapping would be exact, but `smaps` walks all page tables. The process's total costs nothing, and errs only towards the full charge.
The price is that a file which is first read on a full node is an excess until the heap has been evicted: 67 MiB on a node of 128, of pages that the page cache had anyway.
So the whole charge stands for 10 s, in which most programs have begun to read. With no delay, a file that had only just been read was taken for an unread one.
Images still go by the search in memory, which sees what a program has written into its code.

**Five eighths broke the limit.** The round `hidden-pool` of the promises had a job 6.8 MB over its 32 MiB for good, with no writer: two files had fitted, and then its heap grew.
Files are now left to the kernel only while they take three quarters of each limit, and memory that cannot be paged is charged up to seven eighths. So each can be charged in full.
Seven eighths for the files was the other choice, and was not measured. It keeps more files shared, but leaves a heap one eighth, and nothing for shared memory.
A file of between three quarters and all of a limit is now paged, although it ran from the page cache before.

**A parent saw its child die.** `test_a_change_that_overtakes_a_fork_ends_only_a_child_that_needs_it` failed in 5 of 108 runs on a busy machine. An ended job's processes were killed in the order of
their numbers, which are random, and the parent had time to complain. They now go oldest first.

**A plain `touch` still sends a file back.** It opens for writing as any writer does. The gate could refuse that open, after which `touch` sets the times by name, but it cannot tell it from a writer's.

## What went

The tracer, the finishing of stopped calls, the agent's own timed waits and their five wrappers, the take-over of files, and the agent's lock against hooks during a replacement. The source is 1,100 lines shorter.
`LoneThread` stays. It uses `ptrace`, but only to let the agent run in a process that a signal has stopped.

## What is left

- A raw call of generated or later code whose range is exactly one of the agent's two parts passes for the agent's. Unless the mapping is of one 4 KiB page, the program cannot know that range. [Since closed](../bugs/raw-unmap-passes-for-the-agents.md).
- A raw `mprotect` of such code at that moment is undone. The next write then gets SIGSEGV.
- With `--images on`, an image that must leave a process which has since got such code is replaced in one part.
- A raw `fork` that meets a sealed file's going back ends the job if the child reads that file. A loop of raw forks was ended in 20 rounds of 91, and in 1 of 76 when threads were stopped.
- A file that fitted and was read keeps its memory while its job sleeps.
- A file that has had a writer, even `touch`, is an excess until it is unmapped.

# Raw calls that never pause are slowed at the mapping lock

**Result.** If raw memory calls never pause, the node slows them by keeping the process's mapping lock busy. It stops no thread. Some such programs [are still ended](../bugs/endless-raw-calls-end-job.md).

## The problem

The kernel counts an unmap, move or discard in `mmap_changing` from its start until its thread has woken from the event, and refuses to install a page unless that count is zero.
[Without stops](decide-in-mmap.md), two correct programs that 0.3.0 ran were ended: twelve threads that loop on a raw `MADV_DONTNEED`, and one that loops on a raw `mremap` across a restart.
A thread that only faulted beside those twelve was not even counted as waiting.

All such threads must be between two calls at once. The only thing that each must pass there is the process's mapping lock.

## Options

| Idea | Result |
|---|---|
| Another order or batch of reads, or one core for all callers | Not built. A thread that has woken is back in its call within a microsecond, and one whose event is unread counts too. |
| Install through a second userfaultfd, which has a count of its own | Not built. The count is what keeps a page out of memory that has just been moved there. |
| Stop watching a range that is discarded again and again | Not built. Its unmap would pass unseen, and moves are not helped. |
| A filter that makes raw calls wait for the node | Not built. A signal would cut that wait short, and children inherit the filter. |
| Keep the lock busy by writes to `clear_refs`, which takes it for a walk of the page tables | The twelve pass, in 3 to 17 s. The mover passed in 2 runs and was ended in at least 4: a small process is walked so quickly that the node misses the moments. |
| The same, with a rival on the writer's core and reads 250 µs apart | The mover passes in 0.8 to 3.1 s, 9 of 9, on 1, 2 and 32 cores. The twelve take 4 to 25 s. The two changes were not timed apart. |
| The writer at nice 4 or 9, for longer holds | No difference that 2 to 4 runs of each could show. |
| Leave the hooks' gate open meanwhile | The twelve take 1 to 12 s in 10 runs. A hook had mostly missed the short times in which the gate was open. |

Those times are of whole tests, on 32 cores with a load of 70 to 120. Release 0.3.0 took 3.4 to 3.8 s there for the twelve.

The jam begins after 1,024 events without a calm moment, of which hooks have waited for the last 512. It takes one core for 50 ms. The node's own loop may wait for the lock meanwhile, for a time slice or one walk.
The limit of 65,536 events stays, for a process that cannot be slowed so. It would hang otherwise.

A new daemon's page check needed a whole look at the process without a move, which no brief calm gives. After two attempts it now takes just what has moved meanwhile for present and written.

The mover was then still ended in 1 run of 11. The unmap after each move made the node look whether it was late, and a look at unmapped addresses waits for the lock, so the queue probably grew faster than it was applied.
That look is only for what a raw `mremap` has added, so a restless process is spared it where [such growth is ruled out](../bugs/failed-unmap-zeroes-pages.md). Elsewhere it can still be ended.
It now passes 75 of 75 runs, in 0.9 to 1.5 s. Sparing the look whenever the memory has moved on passed as many, but was wrong: that move may itself be the late event.

## Not closed: moves that go on for seconds

A tester had one to three threads move memory by raw calls to ever new addresses, for 7 to 9 s. The job was ended in 18 runs of 24, as too late to follow or out of order, and in 7 of the 12 that had no restart. No byte was wrong.
Release 0.3.0, which stopped the threads, ran all of its 18. The test of such a mover makes only 5,000 moves, and passes. The cause was [found later](../bugs/endless-raw-calls-end-job.md).

## Not closed: a raw unmap that equals a part of a replacement

A mapping of 4 KiB is never paged, but a partial unmap can leave such a rest, and one of 8 KiB has only one cut. The rest is an expected failure in `test_a_raw_unmap_that_meets_a_replacement_ends_the_job`.

| Idea | Why not |
|---|---|
| Count events | There is one either way: after the raw call, the agent's causes none. |
| Replace by `mremap`, whose further event names the agent | The unmap before it still names nobody. Only the two being unread together would show a raw call, and no wait can show the opposite. |
| Move the old mapping away, and map with `MAP_FIXED_NOREPLACE` | That is exact, but a thread that reads in between gets SIGSEGV. |
| End the job whenever a small mapping goes back in a process with new code | That would end correct Java programs far more often than the race occurs. |

What would close it is to read events only once the agent is seen to sleep in its own, by `wchan`. That was [built later](../bugs/raw-unmap-passes-for-the-agents.md).

# Finished threads left pages pinned, until the job was ended

Found by a tester of the core. Both jobs locked nothing, and were ended since "over half of its memory is locked or pinned".

## Robust mutexes

**Cause.** A locked one holds its page. An owner that died kept its hold, and the next owner took a second.

**Fix.** The next owner takes the first one's place. A mutex that nobody locks again, or that is recovered inside `pthread_cond_wait`, still keeps its page.

**Test.** The scenario `robust_mutexes_of_dead_owners_fill_the_heap` was ended before. Testers then found two faults of that fix.

| How it showed | Cause | Now | Scenario, which failed before |
|---|---|---|---|
| Another mutex did not tell of its owner's death | The fix took any second hold for the dead owner's. But pages share counters, and an owner in another process leaves none. | The agent notes each locked mutex. | `robust_mutex_of_a_dead_process_takes_no_others_hold` |
| Pages stayed pinned if about 1,000 mutexes were recovered at a time | A note had one place among 4,093, and pushed out the one that was there. | It takes a free one of 64 neighbouring places, among 65,521. | `robust_mutexes_of_dead_owners_are_recovered_in_batches`, with 16,384 at a time |

**Cost.** Two more atomic steps for each use of a robust or priority-inheriting mutex, and up to 512 KiB for the notes. If tens of thousands are locked at once, some get no note, and keep their page if the owner dies.

## Own stacks

The kernel clears a thread's id at the top of its stack, and cannot wait for that page. So `pthread_attr_setstack` pins it, and `free` does not undo that, unless it unmaps or [discards](join-hangs-on-own-stack.md) the page. A thread for each task, each on a stack a little higher in the heap,
filled a node of 64 MiB after 8,000 tasks.

An attribute can serve many threads, so an exact pin would have to begin in `pthread_create` and end in each kind of join. The agent stands before none of those, and a detached thread would still keep its page.

**KE25, fixed.** After each 64 new stacks, the agent asks the kernel for every thread's robust list, which starts beside its id. It ends the pins that are near none, and that no attributes name.
A thread that is just starting or ending has no list, and puts the review off. `test_the_stacks_of_finished_threads_leave` failed before, and also checks that a running thread keeps its pin.
A review costs two listings of the threads, with a call for each. Pins still stay under a program's own seccomp filter, without `/proc`, and beyond 4,096 at once.
A stack [loses its pin](copied-attributes-lose-a-pin.md) if only a copy of the attributes names it during a review.

**KE26, open.** A dead owner's robust mutex that nobody locks again stays pinned. Many end the job. Only the next locker frees the hold. Expected to fail: `test_a_script[leaves_robust_mutexes_of_dead_owners]`.

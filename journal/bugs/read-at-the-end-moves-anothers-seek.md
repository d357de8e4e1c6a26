# A read at the end moved another thread's seek

**Fixed.** The page of turns [comes from the node](../decisions/reads-through-shared-memory.md), one for each job, so it outlasts `exec`. A program that takes no turns [ends the job](stranger-at-a-position-ends-a-reader.md) if its seek spoils a step. `test_a_read_is_whole_beside_the_seeks_of_a_process_that_was[executed]` passes. What follows is the state of 0.5.0.

**Found** by the tester of the promises, as `read-at-the-end-moves-anothers-seek`. Reads gave bytes from the wrong place.

**Cause.** A read took its whole buffer, and gave the surplus back by a relative seek.

**Fix.** It looks first and takes only what the file has, under a lock that `lseek` takes too.

Processes that are related by `fork` share that lock through one page. One that is killed or stopped in its turn loses it after a second.

**What remains.** A program that got the descriptor through `exec` or a socket can still seek between the look and the step. The read is then short, or the position passes the end for a moment.
The kernel has no call that moves a position no further than the end and tells where it was. Its locks do not help: `flock` and those of `F_OFD_SETLK` belong to the shared opening, and record locks would merge with the program's.

**Cost.** One more system call for each read, and two for each seek. A process that has opened an index has one shared page more.

**Test.** `test_a_read_at_the_end_leaves_another_threads_seek_alone` fails on 0.4.0. `test_a_read_is_whole_beside_the_seeks_of_a_process_that_was[forked]` fails without the shared page, and `[executed]` is expected to fail.

# Correct programs noticed their scouts' runners

**A container's first process inherits no runner any more.** A static one could take a runner's status for its child's. See [runners-beside-raw-calls](../decisions/runners-beside-raw-calls.md). The other traces below stay open, and change no result.

A tester ran self-checking programs beside runners, with `--scouts off` for comparison. No byte was wrong, but four kinds of program behaved differently.

| What showed | Cause | Fix |
|---|---|---|
| After `wait`, the child's program was "Text file busy" in 5 of 5 runs, and its `flock` on a mapped file was held in 2 of 5. | A runner was killed only as its process died, and kept the memory alive for a moment. | libc's `_exit` kills the runners and waits for them by a pidfd. |
| A subreaper's `wait` returned a stranger while its only child ran. | A runner is an orphan, and only the process itself was asked whether it inherits those. | An empty seccomp filter marks all descendants of such a process. |
| A job died of SIGSYS under a filter that allows threads but no processes. | The agent forgot at `exec` that the program had installed one. | The same mark. |
| A child that was forked as a runner started had that runner's writable span. | `mmap` and `MADV_DONTFORK` are two calls. | Forks and starts exclude each other. |

**Options that were dropped.**

- Refusing runners under any inherited filter would end run-ahead in every Docker container. `pagelend run` has already made processes under those filters.
- An environment variable as the mark would be seen, and can be lost. A filter passes through every fork and `exec`, also of static programs.
- A runner that stays the child of the agent's thread is still orphaned, with SIGCHLD, when its process is killed.
- Ending runners at exit through the agent's thread needs the daemon, which may be away. And a runner's thread id is cleared just before it lets go of the memory, not after.

**What is left** is in [the limits](../../docs/run-ahead.md#limits): a killed process still outlives itself (its `flock` was held in 5 of 5 runs), `RUSAGE_CHILDREN` shows the job's own
peak, and a program that reads every mapping in `/proc/self/maps` crashes if a runner's has gone meanwhile.

**Tests.** `test_it_has_gone_when_its_process_is_seen_to_exit` and `test_a_process_that_it_could_disturb_gets_none` in `tests/system/ahead/test_runners.py`. The race with `fork` has none, since it
showed in only one of 1,646 forks.

**KH19, open.** A program that reads all mappings in `/proc/self/maps` crashes when a runner's goes. Try leaving the span mapped. Expected to fail: `test_no_mapping_goes_with_it`.

**KE20, open.** `OverMemoryKill` can count a job twice as a runner starts. Seen in 0.23% of a job's own looks. No kill in 36 jobs. Each task that shares the memory from outside the process starts as the leader of a process, and shows the whole size until that leader exits. A thread of the job would not, but would share its signal handlers and its exit. Expected to fail: `test_no_child_shows_the_jobs_memory_as_a_runner_starts`. See [scheduler](../decisions/scheduler.md).

**KP80, open.** A program notices runners: in `getrusage`, or as a container's first process that inherits one. A runner is an orphan in the job's memory. Expected to fail: `test_a_runner_is_not_in_the_use_of_a_programs_children`.

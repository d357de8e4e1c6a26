# Holding a process's threads showed, or hung it

No thread is stopped any more, and no file is taken over late: see [the decision](../decisions/decide-in-mmap.md). This is how it was up to 0.3.0.

Nothing else may change a mapping while the agent replaces it. In 0.2.0 the node stopped the process's threads by `ptrace` for that.
The tests are in `test_held_threads.py`, and most are scenarios of `tests/jobs/holds.cc`.

## Most processes are no longer stopped

A stop ends a system call as a signal would. The review of 0.2.0 found short writes and timeouts that never expired. Once those were mended, testers found five
more calls that returned early, `io_uring_enter` among them, and short writes across a restart. Mending calls one by one would never have ended.

So the node now searches the process's code for raw memory calls, as it does for lines. If there is none, only hooks can change mappings. The node closes
a gate in the shared memory, and waits until no hook is past it (`MappingHold`). Other threads run on or sleep on, and a debugger is no obstacle.

| Test | Shows |
|---|---|
| `sleepers_are_left_alone` | A thread in a call is not even woken. It fails under `ptrace`. |
| `test_a_hook_waits_while_its_mapping_is_replaced` | The gate holds. `hooks_change_a_file_that_goes_back` races for the same, but passed with the gate left open. |
| `test_a_file_goes_back_under_a_debugger` | That used to end the job. |

Threads are still stopped if the search finds such a call, if the code is over 256 MiB, if the agent is of 0.2.0, or if a hook stays past the gate for 3 s.
The shared liburing is not searched, since it maps only its own rings. Of nine other common libraries, libgomp, OpenSSL and jemalloc among them, none had such a call.

**Cost.** The search takes about a millisecond a MiB, at a process's first hold and after it has loaded a library. It makes up to 16 MiB of code resident, uncharged. Each hook has two more atomic operations.

**What failed.** Processes then shared an index only in part. One that goes on loading while its image is placed asked again at once, got an empty plan, and
backed off for too long. And a hook that waited at the gate inside its session had the image refused. Hooks now wait before their session, and a refusal is tried again.

A tester then lost a write through `/proc/self/mem` to a file that was being paged: it passed no gate. Its hook now has the range left to the kernel first.
By hand, 59 of 60 such writes were lost before, and none of 180 after. Two tests that held the agent at its `mremap` passed without the fix.
`test_a_write_stays_in_a_file_that_is_just_being_paged_again` races as the tester did, and failed 8 times of 8 without it.
The next tester lost writes by `pwritev` and by stdio. The calls with vectors now do the same, and `fopen` of that file for writing leaves all mapped files to the kernel from then on.
It also found that an unlocked range could be locked again when its file was paged again, which is mended. `test_marks.py` fails without that.

## Large code, and a debugger's write

Their fixer found both causes by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Java's threads were stopped, and a debugger got its job ended | Code over 16 MiB was not searched, since that made it resident | It is read from its files, through `/proc/PID/map_files`. That takes `CAP_SYS_ADMIN`. | `test_large_code_gets_no_thread_stopped`, `test_large_code_is_searched_to_its_end` |
| A debugger's write to a private mapping was lost | The node had looked for written pages before it gave its order, and the debugger could keep the agent stopped for any time after that | The agent looks again just before its `mremap`, and leaves such a mapping to the kernel | `test_a_debuggers_write_stays_although_the_agent_was_about_to_page_the_file` |

By hand, Java 25 and Python with NumPy and Z3 now pass the search. Python with LLVM 15 does not, and why was not looked into. The second look walks the mapping's page tables once.

**No one change removes the rest.** The first two were tried in a small program, where one thread wrote through `/proc` and another read while a mapping was replaced 3,000 times.
The others were judged from the kernel's source.

| Idea | Why not |
|---|---|
| Replace a mapping only if it is unchanged | No call does that. Moving the old one aside first lost no write, but 468 were refused, and the reader got 23,569 SIGSEGVs in the gap. Under a debugger the node cannot stop it. |
| Move its pages aside with `MREMAP_DONTUNMAP` | That leaves no gap, but the emptied mapping takes writes again: 517 were lost. |
| Make a write to the kernel's mapping wait | A write through `/proc` ignores protections and keys, and userfaultfd cannot hold one to a disk's file. |
| Map the file as shared, so that such a write fails | It would always fail, and so would a raw `mprotect` that makes the mapping writable. |
| Never leave a private mapping with the kernel | Each process would have its own copy of an index that fits, and a file that has had a writer would stay outside the limit. |
| Stop no thread, and trust that raw calls leave the C library's mappings alone | If one did not, the replacement would overwrite other memory, and nothing would show it. |

## Where threads are stopped

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A blocked `write` gave a short count | The stop ends it | The agent makes the rest of the call | `blocked_transfers` |
| The same, and a stray EINTR, now and then | A thread that was waiting for a page stopped only after its tracer had gone | The tracer stays until each thread has stopped | `busy_transfers` |
| The same at an orderly restart | The daemon exited between a stop and its mending | It waits for its tracers | `writes_during_holds` |
| A timeout never expired | Each stop restarted the call with its whole timeout | The agent restarts it with what remains | `timed_waits` |
| It still took up to twice as long | Nothing showed when the call had begun | The agent makes `epoll_wait` and its like itself, if they have a timeout, and notes the time | `waits_that_are_held_late` |
| Giving a file back hung beside `fork` | The fork waited for evictions, which waited for the hold | One hold for all uses, which gives way after 0.1 to 3 s | `forks_during_holds` |
| `execve` hung | It waited for dead tracees, and the tracer for it | Another thread of the daemon reaps them | `execs_during_holds` |
| SIGSTOP was never reported | Held threads did not join the stop | They are resumed with another interruption pending | `stops_during_holds` |
| `strace` on a worker ended its job | A thread has one tracer | The private copy comes back without the hold | `traced_sharer` |

Each fails without its fix, but for `forks_during_holds`, which is a race and passed on 0.2.0 in the one run that was made.
These fixes brought bugs of their own, which testers found.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A reset stream passed for one that had ended, and a begun `write` stayed blocked after a signal | The rest was a new call, which had moved nothing yet | It is made only once `ppoll` says that it can move bytes | `begun_transfers_end_as_usual` |
| A jump out of a signal's handler left the only thread open to cancellation at any moment | The agent's timed wait allowed that even with one thread | It does as the C library does | `timed_waits_are_the_librarys` |
| A child of `posix_spawn` died of SIGSEGV | It had started its program just before it was seized, and was sent to its parent's agent | The tracer checks that it still has that memory | `spawns_during_holds`, which is a race and passed without the fix. By hand, 1% of children died before, and none of 5,866 after. |
| A second hold during one `vfork` never succeeded | The tracer kept the parent, and forgot its child | It looks for the child each time | `spawned_child_opens_paged_files` |

**Finishing a call.** The tracer only changes registers, in one step, and the agent does the rest (`agent/stopped_call.h`). A tracer
that advanced the buffer itself would have had to stay until the call returned, to add up the counts. Had the daemon died
meanwhile, the program would have sent bytes twice. Only `sendfile` to a socket is finished: to a pipe it rightly stops when that is full.

**Rejected.** Leaving only sleeping threads alone: a running one can be inside `write` too. Interrupting the tracer with a signal: `PTRACE_SEIZE` is
restarted whatever the handler's flags. Asking the scheduler how long a thread has slept: one that began a new call just then would time out early.

## What is left

All but the last two concern only a process whose threads are stopped. `test_a_stop_disturbs_no_call` is expected to fail, as is a crash in `writes_during_holds`.

- A socket's own timeout, or that of a raw call, can take twice its length.
- `splice`, `pwritev2`, `sendmmsg`, `recvmmsg`, `recvmsg` with control data, `io_uring_enter`, `io_getevents` and a `read` with a low-water mark can give less than was
  asked for. So can any call under the agent of 0.2.0, or if the daemon crashes between a stop and its mending.
- Under another tracer, a thread that unmaps the very range that is being replaced ends the job, and an `mprotect` of that range at that
  moment could be undone. A mapped file that must go back still ends the job then, since nothing would show a race.
- The search misses [code that a program generates](search-goes-stale.md). A raw call of that code on the very mapping that is being replaced would not be held.
  In large code it also misses what the program has changed.
- A debugger's write, or one by a raw call, is still lost if it comes between the agent's last look at that page and its `mremap`. The case `mremap` of
  `test_a_debuggers_write_stays_although_the_agent_was_about_to_page_the_file` is expected to fail.

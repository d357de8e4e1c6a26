# Holding a process's threads showed, or hung it

The node stops a process's threads by `ptrace` while the agent replaces a mapping. The tests are scenarios of `tests/jobs/holds.cc`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A blocked `write` gave a short count | The stop ends a call as a signal would | The agent makes the rest of the call | `blocked_transfers` |
| The same, and a stray EINTR, now and then | A thread that was waiting for a page stopped only after its tracer had gone | The tracer stays until each thread has stopped | `busy_transfers` |
| A timeout never expired | Each stop restarted the call with its whole timeout | The agent restarts it with what remains | `timed_waits` |
| It still took up to twice as long | Nothing showed when the call had begun | The agent makes `epoll_wait` and its like itself, if they have a timeout, and notes the time | `waits_that_are_held_late` |
| Giving a file back hung beside `fork` | The fork waited for evictions, which waited for the hold | One hold for all uses, which gives way after 0.1 to 3 s | `forks_during_holds` |
| `execve` hung | It waited for dead tracees, and the tracer for it | Another thread of the daemon reaps them | `execs_during_holds` |
| SIGSTOP was never reported | Held threads did not join the stop | They are resumed with another interruption pending | `stops_during_holds` |
| `strace` on a worker ended its job | A thread has one tracer | The private copy comes back without the hold | `traced_sharer` |

All fail on 0.2.0, but for `forks_during_holds`, which is a race and passed there in the one run that was made.

**Finishing a call.** The tracer only changes registers, in one step, and the agent does the rest (`agent/stopped_call.h`). A tracer
that advanced the buffer itself would have had to stay until the call returned, to add up the counts. Had the daemon died
meanwhile, the program would have sent bytes twice.

A socket's timeout is no argument, so after a second stop the agent waits for what remains in `ppoll`. Only `sendfile` to a socket is finished:
to a pipe it rightly stops when that is full, and its rest could wait for ever.

**Cost.** Each such wait reads the clock once, without a system call.

**Rejected.** Leaving a sleeping thread alone: nothing keeps it from waking and changing the mapping, and a running thread can be
inside `write` too. Interrupting the tracer with a signal: `PTRACE_SEIZE` is restarted whatever the handler's flags.

**What is left.**

- Nothing tells how long a socket, or a call by a raw `syscall` instruction, had waited before its first stop. So its timeout can take twice
  its length. `test_a_hold_does_not_make_a_sockets_timeout_longer` is expected to fail. It would take a hook on each of a dozen functions, `write` among them.
  The scheduler's `exec_start` would tell too, but a thread that began a new call just then would time out early, and late is the lesser wrong.
- `splice`, `sendmmsg`, `recvmmsg`, and `recvmsg` with control data can still give less than was
  asked for. So can any call under the agent of 0.2.0, or if the daemon dies between a stop and its mending.
- Under another tracer, a thread that unmaps the very range that is being replaced ends the job, and an `mprotect` of that range at that
  moment could be undone. A mapped file that must go back still ends the job then, since nothing would show a race.

# A change that passes the lease ends the job

**Result.** A job whose paged file had changed past its lease got status 125, by one look before its report.

**Replaced.** [Only an index is paged](only-indexes-are-paged.md) now. This is how it was up to 0.5.0.

## The problem

Release 0.3.0 tried to stop a job before its file could change. That took a gate, and a timer each in the daemon, the keeper and the holder. Each
fix left a smaller case, because the claim cannot be kept: a process has to run to kill the job, and the kernel lets
[`O_RDONLY | O_TRUNC`](../bugs/opens-that-pass-a-lease.md) in at once and [a writer](../bugs/suspended-job-reads-old.md) after 45 s. In those cases a job read old bytes
and exited with 0. Three tests were expected to fail.

## The decision

The claim is now about the status. The kernel keeps two facts for as long as we have the leased descriptor, and neither can be undone:

- A lease that has lapsed is gone from `fdinfo`, and nobody takes it again.
- A file that was emptied past a lease stays empty while that holds. Every way to grow it breaks the lease first. (That was wrong for [two ways](../bugs/cut-past-a-lease.md), so the look reads one byte too.)

So one look, after the job's last read and before the lease is given up, shows whether anything got past. It is `has_kept_writers_out`. A file that was emptied and
rewritten to its old size has outwaited the lease, and fails by the first fact. The times are not used, so `touch`, `chmod` and links mean nothing to it.

`pagelend run` already gave the command's status only after a report from the node's side. Each who can send one now looks first.

| Moment | Who looks |
|---|---|
| The last mapping of a file has gone, also with its process | The daemon. A file that fails keeps its record until the job is ended, so a crash loses nothing. |
| The command has exited | The daemon, before the report |
| A take-over | The next daemon, at every leased file in the records. It used to look only at those that a process still had. |
| The command has exited, and no daemon comes | The holder |
| Daemon and holder are dead | Nobody sends a report, which is status 125. |
| A signal ends the wait for a stalled daemon | Nobody has looked, so a job that ever had a lease gets 125 for 0. |

None of this asks the agent, so it covers a child of a raw `fork`. Slurm's plugin runs `pagelend run`.

Three details were wrong, or would have been:

- The old test read the lease and then the size. Between the two the lease can lapse and the file grow again. The size now comes first.
- The agent made a job's own `O_RDONLY | O_TRUNC` wait *after* the open. Without a gate the node now finds that file emptied, and would end the job. So the agent opens it without `O_TRUNC` and calls `truncate`, which waits
  for the lease. That needs no descriptor that could end a record lock, so the special case for locks has gone.
- At first `truncate` came before the open, behind a list of reasons why an open could fail. A tester had a file emptied by an open that then failed, under an effective user who could only write it.
  Landlock and `fs.protected_regular` would do the same, and the flags on that list ended a job without a gate. `test_nor_does_one_by_a_user_who_may_only_write` failed before.
- For the last row, `pagelend run` must know that the job has had a lease. A message can be stuck in a stalled daemon's queue, so it is a flag on a socket that both have open.

## Options that lost

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| The keeper looks, at its own second lease | The daemon gives that lease up when a mapping has gone, and its message may still be queued. The keeper would take it for lapsed. If the keeper gave it up, a stopped one would hold every writer for 45 s. |
| Compare the ctime at the exit | `touch`, `chmod` and `ln` would end jobs, and a write through a mapping on tmpfs would not. |
| Send an emptied file back, as before, and end the job only at its exit | Its status is settled by then, so it would only waste the time and write more output. |

## What went, and what stays

| Layer | Decision |
|---|---|
| The keeper's timer | Deleted, with the second lease of each file, two messages and the cap of a fifth of `ulimit -n` on a job's paged files. The holder covered all its cases but one, in which the daemon and the holder are both stopped. |
| The holder's timer, and the lifeline's SIGKILL | They stay. No status depends on them any more. But a site's daemon may be away for 2 minutes, and without them a script could go on for 75 s with old bytes, and publish its results. |
| The gate | It stays, by the figures below. |

A node of 16 MB paged a file of 32 MB. Three runs with the gate and three without, alternately, on 32 cores under a load of 77 to 90:

| A program outside the job | With the gate | Without |
|---|---|---|
| `truncate -s` to the same size | 0 of 30 failed | 30 of 30 failed |
| `open` for writing under a timer of 1 ms | 0 of 30 failed | 30 of 30 failed |
| `O_RDONLY \| O_TRUNC`, beside a job that never reads the file again | 0 of 30 jobs ended | 30 of 30 ended |
| A reader's open, median of 1,000 | 3.5, 3.8, 3.5 ms | 4, 3, 3 µs |
| The same, p99 | 12.0, 12.1, 11.6 ms | 4, 5, 4 µs |

The gate also takes 2 MB and 400 lines. Deleting it would break ordinary programs of other users every time, to save a reader of a paged index milliseconds on an
overloaded machine.

## Tests

`test_unseen_changes.py` has a test for each row of the first table but the fifth. Waiting 45 s for each would be too slow, so they take the daemon's descriptor and remove the lease, which is what the
kernel's timeout does. They then write through a mapping, of which inotify says nothing. So only the look can find it, and each job does read its old byte.
`test_a_suspended_job_fails_if_a_writer_has_outwaited_the_daemon_and_the_holder` waits for the real timeout.

Under 0.3.0, 12 of that file's 21 cases fail: in 9 the job keeps its own status, in 2 it goes on, and 1 differs only in its message.

## What is left

- A job can act on old bytes before it is ended.
- The look cannot tell when a change came. A file that is emptied past the gate after the command has exited, but before a daemon or the holder has answered, fails a job that was right.
- `touch` still ends a job that cannot give the file back within 20 s, as in a frozen cgroup. Its open has begun to break the lease, which then lapses.
- A process that outlives `pagelend run` is killed for a later change, but has no status that anybody sees.

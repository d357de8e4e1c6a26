# A daemon's death during raw moves, a fork or a replacement ended the job

A death during a replacement no longer ends a job, and no thread is stopped for a calm moment: see [the decision](../decisions/decide-in-mmap.md). This is how it was up to 0.3.0.

Found by the review of 0.2.0.

The tests are in `test_restart_moments.py`, and stop a thread at the system call in question.

| Moment | Cause | Now |
|---|---|---|
| Two raw moves are told out of order | Only `LateEvents` knew that a move had landed on an area. | A record has those areas, and every unmap keeps its record, so the next daemon replays them all. |
| A fork, without io_uring | The next daemon did not know that it had been announced, and took it for a raw one. | A record counts such forks. |
| The agent replaces a mapping while a thread is in a hook | The daemon's death lets the threads go. | A hook waits for the agent before it changes any mapping, and notes which one it changes. Only a change of the same range that had already begun is a doubt. |
| A thread moves memory by raw calls without a pause | Neither `LateEvents` nor `PageCheck` finds a calm moment. | After 512 events without one, the node holds the threads until it has had one. It reads events ever more slowly until they are held. |

The first two cost nothing that we could name, and the third a memory fence in each such hook. The fourth needs no restart: it stops a process that
unmaps or moves without a pause for about 1 ms in every 512 events. If the node cannot trace it, more than 4,096 are still too many.
A daemon of 0.2.0 does not know the new record of a move, so do not go back to it after a crash while jobs wait.

**Still open.** A death ends the job if it falls between the agent's last question to the node and the node's reading of the agent's `mremap`, and
a thread is inside `fork`, or has begun to change that very range, or the program makes raw calls. That time is two system calls of the agent's and two wake-ups. It used to last until the agent had said
that it was done. `test_the_replacement_of_a_mapping_in_a_program_with_raw_calls` has both halves, and expects the first to fail.
`test_the_replacement_of_a_mapping_beside_a_fork` is expected to fail too.

The death lets the threads go, and nothing makes an `mremap` depend on their still being held. These were weighed, and none was built:

| Idea | Why not |
|---|---|
| The agent looks for the daemon just before its call | The death can follow the look. |
| Watch the old mapping, to learn afterwards whether it was changed | No event tells of `mprotect`. |
| A tracer in a process of its own, which outlives the daemon | It would close the gap, but every hold would need that process and a protocol with it. |
| Replace nothing in such programs | Their files would stay outside the limit after a writer. |

**Not reproduced.** By reading, a parent that is killed inside `fork` and in the middle of an eviction can end its job. 270 kills of
workers that forked in a loop, 120 of them while evicting, ended none.

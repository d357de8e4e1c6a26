# A daemon's death during raw moves, a fork or a replacement ended the job

The tests are in `test_restart_moments.py`, and stop a thread at the system call in question.

| Moment | Cause | Now |
|---|---|---|
| Two raw moves are told out of order | Only `LateEvents` knew that a move had landed on an area. | A record has those areas, and every unmap keeps its record, so the next daemon replays them all. |
| A fork, without io_uring | The next daemon did not know that it had been announced, and took it for a raw one. | A record counts such forks. |
| The agent replaces a mapping while a thread is in a hook | The daemon's death lets the threads go. | **Open.** The tracer would have to outlive the daemon. |
| A thread moves memory by raw calls without a pause | Neither `LateEvents` nor `PageCheck` finds a calm moment. | **Open.** In our test the first gave up before the second's 1,000 tries. |

The first two cost nothing that we could name. More than 4,096 events without a calm moment are still a doubt.
A daemon of 0.2.0 does not know the new record of a move, so do not go back to it after a crash while jobs wait.

**Not reproduced.** By reading, a parent that is killed inside `fork` and in the middle of an eviction can end its job. 270 kills of
workers that forked in a loop, 120 of them while evicting, ended none.

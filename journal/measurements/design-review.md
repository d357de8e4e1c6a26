# A sceptical reading of the code

Near the end, the owner, the lender, the ledger, the pager, the agent, the scratch and the volume log
were read through with four questions: can a job get a wrong byte, can a saved write be lost, can a job
hang, and can an ordinary user end or stall the daemon, or reach what is another's? Each suspicion
became a test on running nodes before anything was changed. They are in
`tests/system/jobs/test_neighbours.py` and, for the first two rows, `tests/jobs`.

A [second reading](second-review.md) took volumes, seals, the directory and the command line.

## What was found

| What the user does | What happened | Now |
|---|---|---|
| `madvise(MADV_DONTNEED)` over a range with a locked page in it | The kernel stops there with EINVAL, but the node had forgotten the whole range. Evicted pages after the lock came back as **zeros**. | The agent finds the first locked page and discards only what is before it. A shrinking `brk` discards locked pages too. |
| Maps a file on which it holds an `fcntl` lock | The agent closed a second descriptor of the file, which **ended the lock** without a word. | The agent takes no descriptor, unless the mapping reaches past the file's end. Such a mapping of a locked file stays with the kernel. |
| Writes a file between its offer and its mapping | The lease was destroyed inside its own callback, and the **daemon died**. | The writer is announced by a timer. |
| Sets `F_SETSIG` on the descriptor that the node hands back, then writes the file | It was the lease's own open file, so the kernel sent the **daemon SIGKILL**. | The job gets an open file of its own. |
| Continues 48 stopped jobs of 7 MB on a 16 MB node, as gang scheduling would | Their dirty pages moved into frames faster than the disk wrote them, and the **daemon aborted** with no frame left. | Eviction waits while frames pass 1.5 times the node's memory. |
| Maps the last megabyte of three sparse files of 4 TiB | The daemon of a 16 MB node grew to **13.7 GB**: lent copies were in a dense array. | The array is sparse, and an unsealed file counts against its job's tables. The test allows 96 MiB. |
| Sends a lingering TCP socket to the admin or the NBD socket | Dropping it **blocked the loop** for as long as it lingered. Only the job socket ran the interrupter. | One `Listener` serves all three sockets, and interrupts the loop while it has clients. |
| Connects, and the pid later belongs to another user | Ending the job sent that process **SIGKILL**, as root. | The pid's owner is checked first. |
| Retries a fork that fails | Each try kept its room. 40 tries by a tiny process held 12.7 MB of 16. | Room is kept for four forks at most, and shrinks with the process. |

The commits are 78afdac, e8d7871 and c8952d4.

One more change has no test. The daemon opens a job's file anew, as root, and hands that back. For a
file in `/proc`, what it shows depends on who opened it. Files without a size are now refused. It was not
tried on a kernel whose `/proc` gives leases.

## Wrong guesses

- I took the daemon's silent death in the `F_SETSIG` test for the signal. It went on dying after that
  fix, which is how the destroyed lease was found: by reading, I had passed over it. The signal was then
  shown alone, by handing out the lease's descriptor again.
- The first test of stopped jobs passed. It looked at the node before the jobs had woken.
- I first refused files with no blocks, to cover `/sys` too. That also refused a sparse file behind an
  overlay, which another test needs, and a server need not report blocks at all.
- I expected trouble in versions, in slots that are used again, and in fork racing with eviction, and
  found none. Versions come from one counter, `forget` is synchronous, and a page that is present while
  the tables say otherwise is taken as dirty. Every real fault was at the edge to the kernel, or in a size
  that the user chooses.

## Design

The search for repeated lines found only shapes: lists of constants and of counters. These were the same
logic in other words, and now exist once:

| Logic | Copies | Now |
|---|---|---|
| Accepting clients, with a pause when descriptors run out | 3 | `os/listener` |
| Raising the descriptor limit | 4 | `os/descriptor_limit.h` |
| A token that lets a callback outlive its object | 4 in the pager | `core/base/lifetime.h` |

`Backing::buffered`, `Epochs::on_plan` and `Scheduler::events_run` had no user, and are gone. No source file
has 300 lines, and `Node` and `Cache` are only wiring.

## What was left

- **Slow descriptors, long walks, and tables for each user** were taken up [later](../decisions/long-turns.md).
- **The frame arena** could have been overrun by 2,000 processes that continue in one instant, each with a
  batch of 32 pages. Holding frames for posted batches would let stopped agents block all eviction, so the arena now grows.
- **`MADV_GUARD_INSTALL` and `flock`** were taken up [later](../decisions/unreported-changes.md).

# The pager in the simulator

**Result.** The real pager runs in the simulator, behind one interface for the kernel and one for the agent. That found a race which gave zeros in place of data.

## Problem

Nearly every wrong byte and hang of the first release was in the pager, and the simulator had a stand-in for it. The system tests meet a race
only if somebody has thought of it and built a way to hold a thread there. No unit test aimed at faults or loads.

## Where to put the seam

Only the last was built. The others were judged by reading.

| Option | Why not |
|---|---|
| Replace `ioctl`, `read` and `epoll` when linking, and run all of `Process` | It runs more of the real code, but `/proc`, ptrace, sockets and the pool's threads would need fakes too, and the pager's shape would stay as it was. |
| Have each step return its effects, as etcd's raft does | Nearly every step needs the kernel's answer at once: busy, present already, unmapped. Each would become two steps and a queue, on the path of every fault. |
| **One interface for the kernel, `ProcessMemory`, and one for the agent, in `Orders`** | Chosen. It costs a virtual call beside each system call. We did not time it. |

Eviction is not in `ProcessMemory`, since only the process's own thread can move its pages. The fake agent works in a real `Control` block. The
reading of the userfaultfd moved from `Process` to `Paging`, and parking from `AgentLink` to `AgentDriver`, because the races are in that
wiring and a copy of it in the simulator would test the copy. What a child inherits, and the fork's gate, are still such copies.

## Choices in the model

- **What a page should hold lies beside the page, in the fake kernel.** Each system call changes both at one instant. So the threads may race freely, and the check is still exact.
- **Threads are coroutines**, so a system call reads like the kernel's source, with a `co_await` wherever a lock is dropped.
- **Threads also run inside the daemon's turn**, around each of its calls to the kernel. Otherwise "no event is on its way" would stay true until the turn's end, which it does not.
- **Changes gather** at the addresses of the last one, and beside a fork. With a rate of forks ten times lower and no extra delay before events, the hang below took about a thousand seeds.

## What it found

Each was on the main branch with all system tests passing.

| Seen as | Cause | Fix |
|---|---|---|
| A job holds more than it is charged for (2 of the first 60 seeds) | One half of a victim was pinned or referred to, or met an event, and stayed while the other left. Nothing counted or evicted it again. | The agent says so, and the node loads the page again around that half. Putting the other half back in the agent cannot work once it has been freed. |
| A child's thread faults for ever (3 of 2,700) | A `munmap` came before the fork and was reported after it. We had thought that this leaves the child "an area that it cannot touch". But a page that straddles the cut can never be filled. `shmat` does the same, and hangs release 0.1.0 every time. | A page that the kernel refuses loses its unwatched half. The child also asks its own userfaultfd about such unmaps, or a raw `mremap` could get the area's old bytes. |
| **Zeros in place of data** (1 of 3,000) | A raw `mremap` adds memory with no event, so it has no area. Another thread's move landed there just after it was left, and was reported first. That looked harmless, and the late unmap then took the moved pages. | A move's source counts as occupied until its unmap. Any other unmap of what has just moved in waits until no event is on its way, and ends the job if the kernel still watches the range. |

The last fix first excused memory that is one mapping with what lies below, as after shrinking and growing again. With 80% raw calls, 1 seed in 1,500 then
read zeros, where the moved mapping straddled the range's start. Now only a program with one thread is excused.

One more race was found by reasoning, and no seed has shown it. An unmap is reported after a fork that it preceded, and a third thread's raw `mremap` grows
over all of that range before the fork. The child's userfaultfd then shows the range as watched, and the child would read its old bytes. So the child no longer asks.

| Option | Result |
|---|---|
| Doubt every unmap that is reported during a fork | It ends correct programs. A child's own copy of the C library's state may list a thread's stack that the parent has freed since. |
| Also ask whether the parent still watches the range | A new mapping at the same address looks like growth, and that is what allocators make. |
| **Doubt it, unless the agent announced it after the fork was reported** | Chosen. Otherwise it is raw, or its thread was inside the call when the memory was copied, and then a correct child cannot rely on the range. |

## Where the checkers were wrong

- A fork on a thrashing node with a hard disk can take over 5 s, and does end. The bound is 30 s.
- A node of 256 pages has a reserve of two, so a page that is cut in two took it over its limit. The checker allows a real node's 64.
- Pages that an overtaken move has lost are uncharged until the job is ended, a moment later.
- A parent that grows between making room and forking is ahead of its charges until the child runs.
- Single halves still go uncharged when a fork or a cut meets the reload above, or a read meets a discard. That was 5 seeds of 300, with one half each. We left it, and allow six.

## Can it fail?

`tests/mutants/run paging` tries up to 1,000 seeds. These are the first that failed; a later version of the code draws other stories.

| Removed | Seed | Seen as |
|---|---|---|
| Recalling an order before a fault is served | 6 | Wrong bytes |
| A page that is loaded around a newer half is dirty | 6 | Wrong bytes |
| The pause while changes wait | 15 | Wrong bytes |
| Doubting changes that overtake a fork | 277 | Wrong bytes |
| A page that is put back is dirty | 550 | Wrong bytes |
| The child's references to slots | 7 | A crash |
| Waking the waiters of a page that is cut | 26 | A hang |
| Dropping a lost half | 52 | A hang |
| Room before a fork | 5 | Over the limit |
| Reloading a page around its half | 8 | Over the limit |
| Taking turns with the agent's moves | 11 | Uncharged memory |
| Marking orders with events | 11 | Uncharged memory |
| A call waits for events | 21 | Uncharged memory |
| A late unmap spares what has moved in | 169 | Uncharged memory |

Two more mutants survived 1,000 seeds, and are not kept: a child that does not ask about late unmaps, and a late unmap that does not end the job.
Each needs a raw `mremap` to grow at just the right place. `unseen_growth_test.cc` holds the second, and the first as far as collecting the unmaps.

After the fixes, 4,000 seeds passed. So did 6,000 with 80% raw calls, by a throw-away patch, but for one in which the checker judged a job that had been ended.
Two in five of those jobs were ended for a raw call, which says how hard that load is, and nothing about real programs.

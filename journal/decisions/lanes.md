# Several userfaultfds for one process

**Result.** A paged process gets up to eight further userfaultfds, its *lanes*, which watch the [arena](arena.md) stripe by stripe. The loop can serve them all, or lend them to shards.
By themselves they gain nothing: they are what lets shards work side by side. `src/jobs/mapping_rules.h` has the rules, and this has the reasons.

## Problem

One userfaultfd ends near 80,000 faults a second, since the kernel wakes threads under the lock that faulting and reading take too. [deputy.md](deputy.md) found that several would cure that, and refused them for three hazards.

The kernel's part is this. Each userfaultfd counts its own unread events, and refuses calls while it has any. An unmap and a fork raise the counts of all that they meet at once, under the mapping lock.
The thread then gives the events one after the other, in the order of addresses, and waits for each to be read. A discard raises one count at a time. Memory cannot change its watcher without a moment in which it reads as zeros.

## The three hazards

**1. `mremap` refuses a range that spans stripes.** The hook moves a stripe at a time, by multiples of the lanes' period, so each page keeps its lane. Where the program names another target, it copies.
The guard refuses raw moves and growth. What a hook adds is watched by the last page's lane until its Call, and then registered again, while nobody can use it yet. The node checks every move, and ends the job if one changes a page's watcher.

**2. One `munmap` gives an event on each lane, and a late one could discard what has been mapped since.** Each event has the whole range, and each is applied. That is harmless as long as nothing paged arrives there between the first and the last:

- No raw call can map or move anything into the arena.
- A new mapping is watched only at its Call, which waits until no userfaultfd has an event. All counts were raised together, so that means after the last.
- A hook moves only to addresses that a hook's own unmap has freed, and that returns after its last event. What a raw call has freed is never chosen again.
- A program that names a target while another of its threads is still unmapping it has a race under the kernel too.

**3. A move to the staging area goes through the main userfaultfd, which does not notice a lane's event.** The move must not take other memory for a victim. By the same four points none can come there: a hook that replaces memory waits for `layout`,
which the batch holds, and any other mapping stays empty until its Call has been answered. A move beside an unheard discard or unmap takes the victim or nothing, and the event then applies as if it had come a moment later. That was [untrue of `MADV_FREE`](../bugs/write-after-a-raw-free-is-lost.md).
Putting a page back is different: after an unheard discard it would revive old bytes. So that, and all else that needs the agent's turn, goes through the lane, and first has shards stop reading.

Wherever these differ from one userfaultfd, it is by argument by the tests below and by [the simulator](simulated-shards.md).

## Events that a shard reads

The kernel gives no way to read faults alone, and a look for an event before each read leaves a gap in which the shard can lose its core. So a lane's gate stays closed from the read until the loop has heard the event, and the kernel writes it straight into a record.

Two events that two shards have read have no known order. Numbering the reads does not help, whether before the call or after it: either thread can stall between the two.

| Option | Why not |
|---|---|
| Apply each lane's unmap only to its own stripes, so that lanes commute | Thousands of changes for one call, each with a record and a judgement |
| Sort by kind: unmaps first, unless one meets a move's source | It is sound for two events, but a read can hold several |
| Shards take the agent's turn | Every move would stop all shards |
| **A hook that changes the arena first stops the shards' reads** | Chosen. Shards then see only raw unmaps and discards, which commute, and parts of forks. |

## Forks

A child gets a userfaultfd for each of its parent's, in separate events that do not say whose they are. Two threads that fork at once could swap lanes.

| Option | Why not |
|---|---|
| Lanes report no forks, and the node watches the child's arena before it runs | Its holes read as zeros until then, also to khugepaged, and the child has no lanes |
| Mark a child's memory through one descriptor, and look for the mark through the others | Calls that can stall, and marks that a dead daemon leaves. It also does not tell which copy of the tables is whose. |
| One more userfaultfd as a turnstile, at the lowest address | Programs may want that address |
| **The main one is the turnstile** | Chosen |

The main userfaultfd watches a page just below the arena, so its event comes first. Each lane watches a page just below the latch, so each has an event, and the latch's is last, also where libraries lie below the arena.
The main one is read a message at a time, and not at all from a fork's event until every lane has given its own. So only one fork is ever past it.

The events stay in their records until then, with their gates closed, and the node keeps its turn and the latch. To all else the fork is merely unread, and a new daemon parks the events again.
It counts at its *last* event. At the first, a shard may still hold a discard from before the fork, and the child would get the discarded bytes.
A thread that is killed on the way gives no more events. The counts cannot show that, since the next fork has raised them, so the node looks whether the child's memory has died.

## When lanes come

| Option | Why not |
|---|---|
| When a process is attached | Every process would pay for eight descriptors and the guard, also one that fits |
| At its first mapping in the arena | The same for nearly all |
| **When it begins to be paged** | Chosen. Blocks that the main userfaultfd has watched until then are registered again, a stripe at a time. Nothing is away yet, so the gap costs only a late charge. |

Blocks that are shared by fork would lose the write protection by which they are charged, so such a process goes without.
A fork may meet lanes that are half made. They count only once all are anchored and no event is on its way, and a child's copies from before that are closed.

## What went wrong

- I had planned to follow stripes wherever a fixed move puts them. Outside the arena a raw call can take their place, which is hazard 3 again. So the hook copies.
- A reserve of 64 GB in stripes of 256 KB used up the process's 65,530 mappings, and `mmap` failed. Stripes now grow with what is mapped when the lanes come, and later mappings beyond 32,768 stripes lie outside the arena.
- A guess was admitted only in a mapping with a recent fault, which now meant in the same stripe. The node asks the kernel instead, by `PROCMAP_QUERY`. Before Linux 6.11 the old rule holds.
  At first an answer lasted for 32 guesses in its stripe, and 24 MB went into memory that a raw call had hidden. Now all answers expire together, as faults do.
- A child [that cannot evict](../bugs/child-in-chroot.md) makes no Calls, so what its `realloc` added kept the last page's lane, and its next move ended the job. Such memory is not paged, so a move now passes if its addresses keep their lanes.
- The guard refused the agent's own page below the arena, and all tests passed without any lane. The report now counts processes with lanes, and the tests look at that.

## Costs

Milliseconds, in two runs each of a paged Python process on a node of 128 MB. The 32-core VM had a load of over 100, so they show only the order of magnitude.
The mapping of 30 GB is untouched and has 15,000 stripes, which is near the most that a process gets.

| | No lanes | Eight |
|---|---|---|
| A fork, with a heap of 150 MB | 76, 73 | 83, 88 |
| Mapping, touching and unmapping 16 MB | 0.41, 0.32 | 0.52, 0.61 |
| Mapping 30 GB | 6, 8 | 78, 47 |
| A fork beside that | 18, 14 | 201, 185 |
| Discarding it | 21, 59 | 480, 364 |
| Moving it by `mremap` | 1, 1 | 1,068, 853 |
| Unmapping it | 0.1, 0.1 | 19, 21 |

A process with eight lanes takes 11 more of the daemon's descriptors, so a user can have a third as many of those.

## Tests

`tests/system/heap/test_lanes.py` has four threads that fork at once, a process that is killed between a fork's events, raw discards and unmaps beside faults, and a daemon that dies at several events of a fork, a discard and a move.
Reading the main userfaultfd in batches fails the test of three forks, and without the look at a dead child the killed process's test hangs.

With `PAGELEND_LANES=8`, about 50 of 1,200 other system tests fail, and none by a wrong byte. Most map or move memory in the arena by raw calls, which the guard refuses.
The others count filters, descriptors, events or memory, of which lanes and shards take more than a node of 16 to 32 MB would give them.

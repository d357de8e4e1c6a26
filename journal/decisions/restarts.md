# Jobs that outlive their daemon

**Result.** The daemon's own tables lie in shared memory, and a *holder* keeps its descriptors. So jobs outlive a crash at any instruction, and a fault pays nothing for that.

How it works is in [docs/restarts.md](../../docs/restarts.md), and the figures are in [docs/figures/restarts.md](../../docs/figures/restarts.md).

## Problem

A daemon may die between any two instructions. It knows where each page of a job is, and holds the only copy of some: patches, and
pages on their way to the disk. The next daemon needs those facts, faults may not pay for keeping them, and the pager's classes should stay free to change.

## Options

Only the last was built. The others were judged from the code.

| Option | Result |
|---|---|
| The holder shares the daemon's memory by `CLONE_VM`, and the next daemon reads the objects | No code in the pager. But a `std::map` may be torn, every class becomes a format, and the OOM killer takes both processes. |
| A log of changes, and a second set of tables | A write and a later replay for each fault, and twice the memory. |
| An undo log for each handler | What the kernel and the agent have done cannot be undone. |
| A second word for each page, in shared memory | One more cache miss on each fault, and two truths that can differ. |
| The agent or the keeper holds the state | They are the user's, and the keys are the node's. |
| Write everything out on `SIGTERM` | Nothing for a crash, and a second path that a crash would never test. |
| **The daemon's own tables lie in shared memory, as records. A holder shares its descriptors by `CLONE_FILES`.** | Chosen. A fault writes what it wrote before, and a new descriptor needs no message. An orderly stop is `_exit`. |

Each step that takes more than one store has its own way through a death:

| Step | How it survives |
|---|---|
| Making a record | Its kind is written last. |
| Splitting a chunk of a page table | A backup of the chunk lasts until both parts are there. |
| Moving pages after an `mremap` | The event says which part is on its way. |
| Reading an event, which the kernel then forgets | `read` writes it into a record. |
| Installing or unprotecting a page | Nothing is recorded first. The next daemon asks `/proc/PID/pagemap`. |
| A batch of evictions | The agent's answers stay in the job's shared memory, and are settled again. |
| Taking over | The old records are only read. Renaming a socket commits. |
| Anything else | A *doubt* is recorded for as long as the step lasts, and a job that has one is ended. |

A lent page's version says which daemon's key encrypted it. So old keys only decrypt, and no nonce is used twice.

## What the kills found

None found a wrong byte.

| Fault | Change |
|---|---|
| We took the replacement of a mapping for so rare that a doubt would do. But where jobs shared an index or a forked heap, about one kill in ten lost a job. | The replacement is a record, and the agent notes whether it placed the mapping and whether another thread could have changed it. |
| Forked pools still lost 3 jobs in 150 kills, since the thread that had asked ran on when its tracer died. | That thread waits in the agent. The same 150 kills lost none. |
| A fork beside an unmap was a doubt too, and lost a job. | The fork gate's own doubts are records. |
| The next daemon found its UDP port in use. The holder had let go of the lock before the port. | It closes in the other order. |
| The same once more, probably because a scout held the port between its spawn and its exec. | A daemon tries its port for 2 s. |
| A job that had scribbled on its eviction orders crashed the next daemon, and so ended every user's jobs. | The whole batch is checked before any of it is applied. |
| Lent pages lapsed during a long take-over. | Their leases are renewed first, and for longer: see below. |

## Missed: a job that writes everywhere is back after 2.3 s

The target is 2 s. The job has 8 GB on a node of 1 GB, and most of its pages have a patch. It took 0.6 to 1.5 s to take over, where one that only reads takes 0.2 s.
One take-over of about 0.6 s under `perf record -F 999`:

| Samples | Where |
|---|---|
| 193 | `Patches::has`, a cache miss for each page, since slots are in no order |
| About 400 | Spread over recording lent copies, counting references, copying patches to new frames and applying edits of lines. No function has more than 16 in 0.2 s. |

Six restarts for each row, on an 8-core virtual machine:

| Design | Take-over (s) | Back after (s) | Faults from the disk in the next 6 s |
|---|---|---|---|
| Leases are renewed once, before the tables are built | 0.64 to 1.5 | 1.76, 2.01, then not within 6 s | 0, 3, then over 2,000 each time |
| The same, and a chunk's patch entries are prefetched | 0.54 to 1.8 | Not within 6 s | 1,884 and more |
| **Both, and that renewal lasts ten epochs** | 0.61 to 1.4 | 1.00 to 2.27 | 0 to 4 |

A lease on these nodes is 1.25 s. In the first two rows a long take-over outlasted it, lenders began to drop the pages, and the job stayed at a sixth to a twentieth of its speed, so later restarts are left out of the third column.
The prefetch's gain is smaller than the noise. Not tried: building the tables on several threads, or serving a process before all of its chunks are built.

## Left

- Neither the simulator nor a fuzzer takes a job over.
- Only one format exists, so no test upgrades from an older one. A unit test pins its numbers and sizes.
- Shared copies and the compressed tier start empty.

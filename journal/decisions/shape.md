# The pager's shape

**Result.** Each class of the pager is handed only what it needs, and a process's life is one enum. That let the simulator run the pager.

**Extended** by [layers](layers.md).

## Problem

In 0.1.0 the pager was one object spread over 92 files, and by c731b23 over 150 in one folder. Every class held a
`JobContext`, and reached through it to the node 90 times. So no header said what its class depended on, and no class could be
built without a daemon. That is why the simulator left out the part where nearly every real fault had been.

`Process` tied its parts together with 13 callbacks, and its state was whichever flags were set and timers running.
The memory ledger had five public callbacks, one of which a second class wrapped, so the order of two constructors mattered.

## Choices

**Each class names what it needs.** We counted what each used of the context. Most used three to five things, and the same
groups kept coming up. Those became classes with a job of their own: `JobStatus` (counters, notes and failure), `BlockingCalls`
(one user's threads), `FileAccess`, `UnpagedCharges` and the directory's `Homes`.

| Option | Why it lost or won |
|---|---|
| A smaller context for each folder | It is the same fault six times: a class still gets all that its neighbours need. |
| An interface for each dependency | Only the kernel and the agent have a second implementation. The rest would be forwarding code. |
| **Plain references, and one place that hands them out** | A header shows the dependencies. The cost is long constructors, of up to 12 arguments. |

Something must still own the shared parts. `NodeParts` and `JobParts` do, and neither points to the other. `Process` sees them only in
`process_wiring.cc`, and keeps neither.

**A process's life is one enum.** `ProcessLife` is told what has happened and returns the next step, so its rare paths have unit
tests: memory that outlives its agent, and a dead parent whose children are still to be copied. Writing the stages down showed
that a process could be served again after its job had been killed, until the end of that turn. It no longer can.

We did not make all of `Process` return effects. Its remaining work is system calls and their order, and the decisions
are in `Paging`, which the simulator drives.

**The ledger knows two roles.** A guest (hosted pages, second copies, the victim cache) gives way in a fixed order, and a watcher
hears that demand grew. The upcalls could not simply go. Own demand must have its memory before `force_charge` returns, and a
returned list of effects would have had to be handled at each of its callers.

**Predictors have one interface, and one rule:** the first that explains the misses silences those after it. The plan was "a miss in,
ranges out". That fits streams, but a scout answers some time later and lines fetch no pages, so a predictor asks the loader itself.

**`Tuning` holds what grows with memory,** such as batches, windows and pools. A constant that means something only beside its
code stays there. In one file, 500 of them would have been a context of another kind.

The core's changes altered no behaviour that the simulator sees: `pagelend-sim replay` gave the same digest for seeds 1 to 24
before them and after. We did not time the pager before and after.

## What stayed, and why

The rule was to delete what gains under 3%. Each of these had been listed for deletion.

| Part | What we found |
|---|---|
| The victim cache | It is worth nothing at 64 GB. But on 64 MB nodes it gains 27% when jobs just fit ([leftovers.md](leftovers.md)), and when jobs that waited for their turn went without it, a full cluster was 4.2% and 11.3% slower than no lending ([shortage.md](shortage.md)), where 3% is allowed. |
| Early wake-ups | They are 22 µs of a lone fault's 186, or 12% ([early-wake.md](early-wake.md)). Real programs show no gain. |
| The serving limit | It is no speed-up. It keeps the promise that own demand wins, on lenders with fewer than 32 cores. |
| Dropping the daemon's code pages | We removed it, and an idle daemon then had 14.5 MB of files resident (`RssFile`), where 10 MB are allowed. A local cluster's daemons share those pages, but a site's one daemon a machine does not. It went back in. |

The deputy had already given way to [workers](workers.md).

Some things look written twice and are not. `Streaks` sizes a fault's own answer for pages that need no fetch, `ReadAhead` keeps
a window ahead of a stream, and crossings need no history at all ([walks.md](walks.md)). `Backlog` slices by estimated cost,
so that a seed replays, and `Slicer` by the clock. The three readers of `/proc` were one thing, and are now `os/processes`.

`Borrowing` also stayed. It is the owner's client for lenders, and the classes that still take it use most of it.

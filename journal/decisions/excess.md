# When a node goes over its limit

**Result.** Memory that the node learns of only afterwards is charged at once, and what does not fit is reported as an *excess*. Everything else is held to the limit.

## Problem

New rounds of the promise check, with stops, rewritten mapped files and many threads, found nodes of 16 MiB
at up to 24.7 MB, and 0.1.0 did the same. A temporary trap in the ledger, which logged the caller of each charge
that crossed the limit, told five causes apart.

| Cause | Over by | Outcome |
|---|---|---|
| Pages of a small file, lent as they arrive, keep a frame until a late lender answers | 8 to 57 pages | Fixed: only with room |
| The compressed tier takes a frame while the victim still has its own | about 10 pages | Fixed: only with room |
| A process is stopped while it waits to fork, and forks without room | 2.9 MB | Fixed: it waits on, and holds no room meanwhile |
| The kernel maps a file that has got a writer | up to a quarter | Excess |
| A stopped process continues, after others were given its memory | up to a half | Excess |

`tests/unit/pager/room_test.cc` and `KeepsNoCopyBeyondTheNodesLimit` each fail without their fix. The second also
found the tier's table of eviction times growing by a page past the limit.

## The last two

Both are real memory, and the node learns of it only afterwards.

| Option | Why not, or why |
|---|---|
| Make room for a whole file before the kernel maps it | It evicts up to three eighths of a job for a file that may never be touched, while a writer waits. |
| Never give a stopped process's memory to others | One Ctrl-Z would stop every job on the node. |
| Charge such pages by and by, as room is made | The figures would stay under the limit and hide the same overshoot, and the job could grow meanwhile. |
| **Charge them at once, as before, and report what does not fit apart** | Chosen. |

That prevents nothing. It keeps the overshoot in sight, and lets the checker hold everything else to the limit, which
is how the first three causes were found. The checker allows an excess only where a stop or unpaged memory explains it.
45 jobs had one in 10,233 faults.

`test_a_debugged_job_keeps_its_node_within_the_limit` is expected to fail, and so are the cases `written file` and `shared memory` of `test_a_job_stays_within_its_limit_with`.

## Wrong guess

The excess first shrank with every release. But a fork gives up its room and charges the child in two steps, and in
between the excess vanished, so the same pages came back as an ordinary overshoot. It now ends when a charge next finds room.

## Two pages over

One status in 78,000 had a 16 MB node two pages over its limit. A page of an unaligned import lies in two of the file's, so each lone one took a second frame
by force, and the reserve of 16 does not cover 16 threads and their scouts. Waiting for a charge could have deadlocked for 100 ms, since the waiting reads
hold memory that eviction counts as on its way out. They now wait for each other instead, and one always goes.

## Forks that went over

Four of 5,851 forking jobs had an excess of 0.3 to 2.1 MiB, with no stop to explain it. We suspected a child that was larger than
its room. A log of each fork and each excess, over twelve rounds, showed that children are indeed up to 19 pages larger, but that
none of those became an excess. The one bad job had been *parked*, for 45 ms, though nobody had stopped it.

The node had stopped it itself. To map a shared image it holds a process's threads by `ptrace`, and when the agent then took over 20 ms,
it read the main thread's state, found it stopped, and gave the process's pages to others. A fork was needed only to supply the second
reader of the image, and somebody to take those pages. The node now looks at the agent's own thread, which it never holds.

The suspected fault was real too, though we never saw it happen: a child that attached before its last pages were charged took them
by force, and so did every child of a raw `fork`. Its program now waits for them, while its agent evicts.

| Option for such a child | Why not, or why |
|---|---|
| Keep it parked until room is made | A raw fork of a full job leaves nobody who could make that much room. |
| Let it run, and charge the rest by and by | The ledger would hide what it copies meanwhile. |
| **Let its agent evict, and hold its program** | Chosen. |

Two doubts from the same check were true. `limit_bytes` was a cgroup's cap at the job's start, which rises when other programs there shrink.
And six processes that each hid 3 MiB under a cap of 8 MiB waited for ever, since the rule for ending a job looked at one process at a time.

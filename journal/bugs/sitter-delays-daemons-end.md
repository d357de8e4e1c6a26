# A sitter could keep a dead daemon from ending, until its jobs were given up (fixed)

**How it showed.** By reading. [Sitters](../decisions/local-wake-ups.md) start only on a quiet machine, so no test of restarts had one. They stay for the daemon's life, also when the node gets busy.

**Cause.** The last thread of a process frees its address space. On a busy node that is a sitter, which is bound to one core and has a weight of 3 against 1,024.
The holder counts `restart_wait` from the end of the main thread, and no new daemon can start before the last thread has gone.

Seconds from SIGKILL to the end, on 32 cores at a load of 180 to 230:

| | Runs |
|---|---|
| A model that maps 1 GB of shared memory | 1.6, 0.3, 0.2, 1.4 |
| The same with two such threads | 10.4, 6.0, 1.2, 1.9 |
| A daemon that hosts 0.5 GB, with three workers made such threads from outside | 5.4, 2.5, 4.9, and beside the next row 0.8, 1.5, 0.6 |
| The same with the fix | 0.8, 0.5, 0.7 |

No job was ended in those runs. The default wait is 10 s, and a real node has a hundred times that memory to free.

| Option | Why not |
|---|---|
| Sitters end after a rest | A crash comes at any time. |
| Count the wait from the last thread's end | Every fault would wait as long. |
| **The holder gives such threads the usual policy and all its cores** | Chosen. It hears of the main thread's end at once. |

In an ordinary user's cluster the holder could not raise the priority, so the bug stayed there (KH29). Sitters then [went with the workers](../decisions/serving-threads.md), and so did this cure and its tests.

# What a script's forks cost

**Result.** A pool that fits is not charged for what its workers have not touched. A paged script evicts all its pages only at its first fork, or beside a living child.

All figures are single runs on a machine with load over 100, so the counts can be trusted and the seconds cannot.

## A pool that fits

Sixteen Python workers shared a buffer of 550 MiB on a node of 1 GiB. The pool was paged, and took over 40 times as long as a plain run. The buffer was charged once, as it should be.
But each worker was also charged for all that it could write, and importing numpy maps a stack and a buffer for each core, which it never uses.

| Option | Verdict |
|---|---|
| Charge a child only for what it has, and look now and then | Not built. Sixteen workers can pass the limit by gigabytes between two looks. |
| Watch every new mapping for its first touch | Not built. Jobs that never fork would pay a fault for each block. |
| **At a fork, watch the runs that have no page yet** | The pool fetches nothing, and took 5.1 s against 3.1. |

Large new mappings were already watched like that, so only the search is new. It runs when the unused part is over a 128th of the spare memory. A child opens small blocks, since 64 large ones would be a third of the node.
A page that another thread touches between the search and the watch goes uncharged until its block is opened. No content depends on it.

## A paged script that starts programs

Perl's `system` forks. A paged parent then evicted all its pages, so that its children could [share them through an image](forked-heaps.md). Those images are gone, and we had left the eviction behind.
Without it, twenty calls cost 39,000 fetches and 16 s, against 184,000 and 31 s. A plain run takes under 2 s.

**The eviction had to come back.** Children without an agent inherited a half of the node, a quarter and so on, and could give none of it up, so `test_many_of_them_leave_their_parent_room` always failed.
Evicting only while earlier children hold over an eighth passed that 36 times. But a pool then took 23 to 27 s against 16 to 18, four runs each on a busy machine, and once passed its limit by five pages.

Even without it, the script kept only half of its memory. The rest is the room for a child that could write every page at once. Skipping that room where the last child soon called `exec` would keep them all,
but the first child that stayed would take the node over its limit. Write-protecting the parent instead needs a state for a dirty page that is shared. Neither was built.

### Only the first fork evicts

The rule that stayed looks at the parent's past: if it has forked before, and all those children have ended or called `exec`, it makes room and evicts no more. A pool's first fork, and every fork beside a living child, evict as before.

Perl with 360 MiB on a node of 256, and twenty calls of `system`. Two runs each, alternately, on a busy machine. A plain run takes about 1 s.

| Used between calls | Remote faults before | After | Seconds before | After |
|---|---|---|---|---|
| 200 MiB | 490,000, 489,000 | 203,000, 206,000 | 19.5, 20.8 | 13.0, 18.9 |
| 80 MiB | 13,000, 13,000 | 11,000, 12,000 | 4.3, 4.4 | 4.2, 4.2 |

What binds it now is the room for the child, which is half of the job's memory.

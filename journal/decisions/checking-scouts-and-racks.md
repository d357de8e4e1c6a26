# Checking scouts in place, racks and outages

**Result.** Rounds with traps for scouts, lost racks and long outages reach what the earlier rounds had passed by. They found no wrong byte, two broken promises that were then fixed, and some small excesses.

## The problem

Scouts now run in the job's own memory, lenders pass pages on, mirrors keep stripes, and several threads evict. The old rounds would have passed without
reaching most of that. Their nodes have 16 MB, their partitions end before a lease does, and their jobs have no call at which a run could split.

## The choices

| Question | Choice | What lost |
|---|---|---|
| How does a scout's store show? | Each item reads a word before it writes it, and the items that the thread skips are traps. | Comparing final answers. A phantom makes the store that its thread would make a moment later, so a leak would mostly change nothing. |
| How does a scout reach a trap? | The call for the last item sets the flag that ends the loop. The lead skips that call, and so goes on. | Traps only where a page reads as zeros. Phantoms wait for their pages. |
| Workers on small nodes? | `--workers 2` in rounds of their own | Forcing them everywhere, which would leave the default of a crowded node unchecked. |
| Were stripes used? | A rack died while over half of idle memory was hosted and mirrors kept less than half of that. | A count of rebuilt pages, which `status` lacks. So this shows only that there were stripes. |

The mutant `holes` shows that scouts reach the traps: both seeds found 9 to 51 filled pages in their first job. Its first form, which took shared memory for a file, changed
nothing, since a page must also be present.

## What the first runs found

The machine had a load of 70 to 240 on 32 cores. No round read a wrong byte or lost a saved write.

| Finding | Outcome |
|---|---|
| A job's ancestor that inherits orphans got 2 to 10 runners from `wait`, in 6 rounds of 8. | Fixed: such a job gets no runners. |
| With `--borrow 8M`, 14.5 MB were lent once a paused lender returned, and stayed. | Fixed: lost copies count. |
| A job of three processes and 16 threads was 540 KB over its 20 MiB, with no file left to the kernel. Once. | Not traced |
| One reading of `/proc` had 102% of a node, while its job was filling its heap. | Not traced |
| With bwa or minimap2 and their scouts, `/proc` had 101% of a node of 64 MiB, in two rounds. | Open. The scouts' files had 4.6 to 4.8 MB. The check counts their code too, which the node does not charge, and that may be all of it. |
| One reading had 106%, in `storm-written-lines`, while the job reported an excess of 24 KB. | Not traced. That job had a file that was left to the kernel. |
| kraken2 passed the limit of 240 s once, and nodes took 6.7 s to unite once. | Probably the load of 200. The next kraken2, without faults, took 235 s, and `status` itself took 2 s. |
| `late` misses its mechanism for one seed in three, also before these changes. | Open |

Lapsed leases were also tried one case at a time, with a job of 80 MB on a node of 32. Its link was cut for 190 s, or eight times for 1.6 s. Its node was paused, or its daemon
was down for 15 s or replaced during the cut. In each, all 49 MB stayed lent, and at most 3 of about 26,000 faults then went to the disk. Drained lenders dropped their lapsed
pages, and those were lent again within 2 s of healing. After three lenders had been cut off, 25 MB of surplus second copies stayed until the job's end.

## Checks that could not fail

| Check | Why not | Now |
|---|---|---|
| The mutant `rights` | Its copy of the tree had mode 700, so the stranger was refused before reaching the mount. The round counted that as evidence. | The stranger must first find the index. |
| The mutant `import` | A second comparison, at each fetch, had been added behind the first. | It removes both. |
| The mutants in `paging` | One that did not build stopped the run. And `patch --reverse` put a line back in another function. | Files come back from copies. All 14 are caught. |
| The tests of long reads | Their index was in the page cache, so the kernel served it. The test of a tiny stack had therefore begun to pass, and its known issue had been struck. | They demand that the node served it. That read still crashes on a stack of 1.5 KB, and works on 2. |

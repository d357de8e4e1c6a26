# Checked copies

**Result.** The kernel never serves a mapping of an index from its file. It is paged, whatever its size, or the node gives a checked copy of that part in a memfd. If that does not fit, the job is ended.

**Problem.** A damaged sealed index gave wrong bytes and status 0 if it was mapped and fitted, or once a private write had sent a block back to the kernel. No time of the file moves with damage, so [the look at the job's end](../bugs/fitting-index-shows-changes.md) never saw it.

| Choice | Option | Why |
|---|---|---|
| An index that fits | Leave it, and hash it at the end | It was built, and is deleted. It missed damage and unsealed indexes, and the job had acted on the bytes by then. |
| | Page it, and keep its image warm | Kept. |
| Who makes a copy | The agent, through its checked reads | The program may have closed its descriptor long before a write or an `mprotect`. |
| | The node, from the pages that it would have served | Kept. One class serves `mmap` and later changes, and the job is charged first. |
| The copy's layout | One sparse memfd for each index, at the file's offsets | Neighbours would merge into one mapping, but a mapping that `mremap` enlarges would read the holes as zeros. |
| | One memfd for each part, without holes | Kept. Past its end the kernel raises SIGBUS, and the agent ends the job before that. |
| How much is copied | The whole mapping, or 256 KiB around a write, doubling after each 32 | That cost nothing while the file itself went back. 100 scattered writes would now hold 64 MiB. |
| | The range in blocks of 64 KiB, doubling after each 256 | Kept. |
| An index that the node has no descriptors for | End the job | The first trial did, and ended a job that mapped many small indexes. |
| | Copy it, and let the descriptors go | Kept. A job with 8,300 small indexes passes. |

A limit of under 16 descriptors used to send all files back in advance, since the agent could receive none later. That would now end each job with a large index that locks itself down, so it is gone. Such a job is ended only if it needs a copy after all.

**Cost.** A Python job that maps a sealed local index of 128 MiB and takes its checksum, on a node of 512 MiB with the default `hdd`. The machine was very busy, so these are rough. Seconds, in three runs of each, made alternately:

| | First job | Second job |
|---|---|---|
| 0.5.0, from the page cache and unchecked | 0.41, 0.37, 0.24 | 0.43, 0.32, 0.56 |
| Paged, with a warm image | 1.09, 1.05, 1.46 | 0.70, 0.71, 1.17 |

The first job pays the disk. The second reads nothing from it, but still takes a fault to map each run of pages.

A program that changes the protection of all of a large index, or moves it, [is ended](../bugs/large-copy-ends-job.md).

**Dead children kept copies charged.** The node looks for the exit of a raw `fork`'s child twice a second. A program that made a copy of 1 MiB every 10 ms, forked and unmapped it was ended after 0.4 s on a node of 16 MiB, since the next copy did not fit.
A child that has inherited copies is now looked at every 10 ms. Copies that come much faster than that can still fill the job's memory. `test_an_odd_program[has_raw_children_that_inherit_copies]` holds it.

**Tests.** `test_checked_copies.py`.

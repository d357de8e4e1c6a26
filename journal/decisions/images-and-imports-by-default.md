# Images and imports by default

**Result.** Both are on by default, since `mmap` now places an image and an import no longer stands in for a `read`.

**Partly replaced** by [checked-copies](checked-copies.md): an index that fits is paged too, and a write gets a copy.

## The problem

Both were off, since each did something that a program could notice. An [image](images-off-by-default.md) replaced live mappings once a second process appeared, and again at each write.
An [import](imports-off-by-default.md) stood in for a `read` by many system calls. So by default every process had its own pages, and every job lent its own index.

## Images

`mmap` now places the image, before any thread has the address. An index has no lease, so no writer can send it back. Change-overs, the remapper and images of heaps went.

| Question | Options | Chosen |
|---|---|---|
| A local index that fits | An image; the page cache | The page cache, which is one copy already and costs nothing. An image would have the process's heap paged, and its first job pay the disk. So such a mapping still shows a writer's change. |
| A server's index that fits | The same | An image, or each node reads the server. Its pages stay as uncharged spares, or each job would fetch them again. |
| A write to a private mapping | Page the written pages; give all back; give a block back | A block. A page in a file's mapping cannot be moved out, and with an anonymous stand-in every later give-back would have to keep the writes. |
| Filling | By faults; in order once 512 pages have come | In order. With lines, whole pages hardly come. Its gain was not measured apart. |
| A forked heap | An image needs a replacement under running threads. Charging the kernel's shared pages once [needs none](forked-heaps.md). | Neither is built, so paged workers have their own resident pages. |

## Imports

The agent tells the node where a long read goes, by one call that opens nothing. `ImportedSlots` stands between the Scratch and the owner, so the pager knows no imported page.

| Question | Options | Chosen |
|---|---|---|
| The check | Against the seal; at the next fetch; against the shared page, once the page has left | The last, by a keyed 64-bit MAC. A heap page spans two of the seal's, and a miss at the fetch would cost a disk read for each changed page. |
| A lone reader | Load the index; wait for a second reader | Wait. Loading would double its disk's work and save nothing. |
| The file | Keep it open; open it again by name | By name, and only while loading. A kept descriptor stops `umount` and write leases. So a container with other paths shares nothing. |
| A buffer on the odd half of a page | Two sets; start its chunks halfway | Halfway |
| A load that comes to nothing | Give the slot up after four tries; pause and try again | Pause. With the first, a test waited in vain for sharing in one run of five, probably because a busy machine used the tries up. |

One [wrong answer](../bugs/import-outlives-its-slot.md) was found on the way.

## Figures

At be89c285 on 32 quiet cores, three runs. No earlier build was run beside them.

| | Runs | Target |
|---|---|---|
| `large-job kraken2-mapped`, s | 13.4, 11.2, 10.3 | |
| The same with `--copies 4`, s | 23.2, 15.3, 16.0 | |
| Four against one | 1.74, 1.36, 1.56 | 1.25, **missed** |
| `shared_index heap --readers 40 --idle 80 --scale 0.2`: most held, in indexes | 1.31, 1.23, 1.36 | 1.3, missed narrowly |
| The same with the jobs' private pages | 1.83, 1.81, 2.11 | |

Four jobs fetch 24% more lines, since four heaps leave less of the index resident, [as before](one-copy.md). They also fetch over twice the whole pages, which was not traced.
What is held beyond one index is probably further copies of popular runs, since only 1.02 to 1.05 were loaded.

On a busy machine, kraken2 on a warm index that fits took 0.99 times a plain run on a local disk (`micro warm-index`). Through FUSE it took 1.34, 1.18 and 1.12 times, against a target of 1.1.

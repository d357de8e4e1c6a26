# Pins where pages cannot be moved

## Problem

Without `UFFDIO_MOVE`, eviction write-protected a page, copied it and dropped it. Write protection stops
new pins, and does nothing about one that exists. Such a pin is not even brief: `process_vm_writev` keeps
the pages that it has while it waits for the next to be fetched. We had taken this for a matter of old
kernels, but no kernel moves executable memory, and the check of `VmPin` ran only on old ones.

Runs that read wrong bytes, of five, with commit 42dba82 on Linux 7.3:

| Scenario | With moves | Moves refused by `job_old_kernel` |
|---|---|---|
| `pinned_writes` | 0 | 5 |
| `pinned_writes_to_code` | **5** | 5 |
| `library_opens_for_direct_io` | 0 | 5 |
| `ring_takes_a_provided_buffer`, a lasting pin that `VmPin` leaves out | 0 | 5 |
| `ring_reads_into_a_read_only_buffer` | **5** | 5 |

## What can see a pin

Only the last was built. The others failed on a reading of Debian's 6.1.197.

| Option | Why not |
|---|---|
| A write fault, or pagemap's exclusive bit | A write fault reuses an exclusive page without counting references, and pagemap counts mappings. |
| `fork`, or clearing soft-dirty bits | Both walk the whole process, and see only `FOLL_PIN`. In 6.1 `O_DIRECT` takes plain references. |
| `mremap` with `MREMAP_DONTUNMAP` to a staging area | Late writes land where we can see them, but nothing says when the last has. |
| A seccomp filter | It would refuse calls that MPI needs, and sees no writer outside the job and no descriptor that is passed in. |
| `MADV_FREE`, then `MADV_PAGEOUT` | Chosen. The kernel discards the page only if it is clean and has no extra reference. |

## The steps, and why each is there

For each half:

1. **Write to it**, to end sharing by fork, since `MADV_PAGEOUT` skips a shared page. `FUTEX_WAKE_OP` does
   that atomically, and fails on a missing page where any other write would wait for the node.
2. **Write-protect it**, so that no new pin can write.
3. **Take a reference** with `vmsplice`. `MADV_FREE` forgets earlier writes, so the copy must come after it,
   and the reference keeps real reclaim away until then. `vmsplice` does wait if a raw discard has just
   emptied the half, so the node fills it at once; without that, two scenarios hung. Where a sandbox refuses
   `vmsplice`, the half is copied both before and after. No test tells the two apart.
4. **`MADV_FREE`, copy, `MADV_PAGEOUT`**, one half at a time. The agent sleeps in each `MADV_FREE` until the
   node has read the event, and may wake on another processor, which strands the page in the first one's queue.
5. **If it is still there, write to it again**, or the kernel may free it later. Without this two scenarios
   read wrong bytes. A new page stays because it is queued on the processor that filled it, so once a batch
   `move_pages` of no pages empties all the queues, and the half gets a second try.

A fork in step 4 gives the child a freed half too. Holding evictions back during a fork could deadlock,
since the forking thread may need room. So the child writes to that half before it attaches, and until then a
missing resident page ends the job. 1,200 forks at random moments showed nothing with the repair taken out; the
test holds the agent up with a seccomp notification instead.

On the way, `library_frees_during_eviction` showed another loss: a raw `MADV_FREE`, a new write, the eviction of
that, and only then the node's handling of the discard. The node now marks the order as it reads the event.
The first fix left out orders to move, and passed 60 runs on 32 cores. With everything on two cores it failed
7 of 15, and the whole fix none of 120.

## Cost

An 8-core AMD EPYC VM with Linux 7.3, nine 64 MB nodes, three alternating runs each.

| | Before | After |
|---|---|---|
| Rewriting 128 MiB four times, `--disk none`, moves refused | 4.4; 4.8; 4.4 s | 5.9; 5.7; 4.8 s |
| The agent's CPU in those passes | 1.5; 1.6; 1.5 s | 2.5; 2.5; 2.2 s |
| The same job with moves | 0.64; 0.70; 0.68 s | 0.65; 0.63; 0.58 s |
| kraken2 under the default conditions, moves refused | 41.2; 42.7; 47.4 s | 45.6; 45.3; 47.1 s |
| kraken2 with moves | | 4.8; 4.8; 5.0 s |

A rewrite evicts about 60,000 dirty pages. kraken2 evicts 18,000, and 427,000 clean ones, which are dropped as
before. So the check is the smaller cost. **Without moves kraken2 took nine times as long already**, probably because
each half waits for the node to read its event. One call for a run would save that, but `mprotect` can make the
kernel report part of a run twice, and the repeat looks like the program's own discard.

The scenarios also pass on Debian's 6.1.197, by `tests/kernel/run.sh tests/system/test_pager_semantics.py`.

## What stays

The method relies on a pinner marking the page as written before it unpins. `process_vm_writev`, block
devices, NFS, FUSE and RDMA do. `io_buffer_unmap` and 9p's `p9_release_pages` do not, so their write is lost if it and
the unpinning both fall between the copy and `MADV_PAGEOUT`. That is why files still lose `O_DIRECT` on old
kernels, and a process with `VmPin` still evicts no dirty page in this way.

Memory that is not writable cannot take steps 1 and 5, so it is still copied and dropped. A pin that writes
there is older than the `mprotect`.

A clean page is dropped whatever pins it, which is right until the program writes to it again: a device that
holds a lasting read-only pin then reads the old page. 6.1 pins RDMA buffers for writing, which makes them
dirty, but 6.12 does not if they are registered read-only. This is from the source, with no device to try it on.
The cure would be to count such a page as dirty when the process has `VmPin`.

# A clean page could be dropped under its holder, beside swap

Found by the review of 0.2.0.

On a machine with swap, where a sandbox refuses `mbind`, clean pages were checked by `MADV_FREE` as a last resort. If the kernel had just unmapped
such a page for swapping, that advice dropped it although a pipe still held it, and the pipe then missed the program's later writes. We found this by
reading, and have not seen it happen.

The last resort is gone, so clean pages of the heap stay there, as dirty ones already did. `test_nor_is_a_clean_one` shows that no `MADV_FREE` follows once
there is swap. Before, its job went on evicting that way.

| Option | Why not |
|---|---|
| Ask `mincore` just after the advice, and end the job if a page has gone already | Ordinary reclaim looks the same, so jobs would be ended at random. |
| Page it out to swap, and see whether its frame goes | It costs a write, and the frame stays until the next reclaim. |

## Counting references

**KE29, fixed.** A container that forbids `mbind`, as Docker does, so ended its job on a machine with swap, Lustre, GPFS or ZFS. No other check both saw references and kept the page.

The kernel refuses to move a page with 1,024 references, which it takes for pinned. [We had dismissed that](../decisions/pins.md) as a thousand calls a page. But one `vmsplice` of 256 single bytes and three of `tee` add 1,021.
If the page then moves inside the staging area, and no longer does with one more, nothing else has it. The second move makes this safe on a kernel that counts otherwise, and for a page that has just been unmapped for swapping. Such a page goes back.

**Cost.** Only where `mbind` is refused. A job that only reads evicted 42,000 pages in 15 s, against 225,000 with `mbind`: one run each, on 32 cores at a load of 64. The job's report names the cause.
The four pipes take a 16th of an ordinary user's quota during a batch. A sandbox that refuses `vmsplice` or `tee` as well still ends the job, and the two older tests now refuse `tee` too.
`test_a_job_is_paged_beside_swap_where_vmsplice_is_refused_too` is expected to fail for that.

**Tests.** `test_a_job_is_paged_beside_swap_where_mbind_is_refused`, whose job was ended before, and `test_so_they_do_where_mbind_is_refused` with real swap.

**It made `test_nor_is_a_clean_one` fail in 4 of 6 runs.** Where `tee` was refused, the agent tried it anew for each page. Rounds that evicted nothing took so long under `strace` that the job grew to twice its node, and sometimes finished before it was ended.
The first failure to add references now ends the batch's counting, and the test's job goes on until it is ended.
Counting needs eight descriptors, so a job that had set its limit to 16 was still ended (one run).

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

The cost: in such a container, a job whose heap overflows only with what it has read from sealed files used to run, and is now ended. It needs
`--cap-add SYS_NICE`, as the manual has always said.

**KE29, open.** A container that forbids `mbind`, as Docker does, ends its job on a machine with swap, Lustre, GPFS or ZFS. No other check sees references there. Try refusing at the start. Expected to fail: `test_a_job_is_paged_beside_swap_where_mbind_is_refused`.

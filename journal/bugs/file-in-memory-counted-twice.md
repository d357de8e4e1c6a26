# A file on tmpfs was counted twice, and paged

## How it showed

A tester of common clients copied an index of 140 MiB to `/dev/shm` in a cgroup of 256 MiB, and mapped it. 100,000 random reads took 14 s in a job, and 0.02 s plain.

## Cause

The file's pages lowered the job's cap, as all memory in the cgroup does that is not the pager's. Leaving the mapping with the kernel then took a reservation of
the file's size from what was left. That failed from about 45% of the limit on, and paging made a second copy of what never leaves memory.

## Fix

Such a file is left with the kernel for a reservation of nothing (`is_free_to_map`), so no shortage takes it over. `F_GET_SEALS` tells tmpfs from the rest. Unlike
`fstatfs` it asks no server, so the loop can call it, also for a file that it inherits. The same reads now take 0.02 s in a job.

Two cases keep the old way, since paging does help there. Reading a hole through the kernel's mapping fills it. And Slurm without a cgroup ends a step by the
resident sizes of its processes, which include what they map of such a file.

`test_a_file_on_tmpfs_gets_no_second_copy` fails without the fix, and the two tests after it cover those cases.

## Cost

Two system calls in the daemon for each mapped file. A file on ramfs has no seals, and is still treated as one on a disk.

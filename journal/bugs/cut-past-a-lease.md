# A file was emptied and grown again under its lease

Found by a tester of [the look at lease and size](../decisions/unseen-changes.md).

**How it showed.** A job mapped a file in an overlay's upper folder. Another program called `truncate` on it through the overlay, to 0 and then to its old size.
In 4 runs of 5 the job read its old byte and exited with 0. The daemon was running, but found the old size when inotify woke it.

**Cause.** The look took it that every way to grow a file breaks its lease. But the kernel breaks the lease in `vfs_truncate`, on the inode that the caller named, and not in `notify_change`, which does the work.
An overlay calls the second for the file below it. By `fs/nfsd/vfs.c` so does nfsd, for a client's SETATTR. That case was not run, but it is the likelier one: a node that also exports the disk with its indexes.

**Fix.** Such a change can only put zeros in place of a file's tail, since a write still needs an open. So the node notes the last byte that is not zero as it takes the lease. If the ctime has
changed, the look reads that byte again. The place is kept as a descriptor's position, so a holder and a next daemon have it, and the records are as before.

| Option | Why not |
|---|---|
| End the job on inotify's `IN_MODIFY`, or on a new mtime | `touch -cm` gives just the same. |
| Compare `st_blocks` | It also falls when XFS trims what it has allocated ahead, and misses a cut inside a block. |
| `SEEK_DATA` | Space from `fallocate` counts as data only while it is cached. |
| A private mapping of the last page, whose copy a cut takes away | It dies with the daemon. |

Only the first option's fact was known from a trial. The others were judged by reading.

**Cost.** Leasing reads 8 KB, or that much for each halving if the file ends in zeros. A look reads one byte, and only after the ctime has changed.

**Test.** `test_a_file_that_is_cut_and_regrown_past_its_lease_ends_the_job_if_it_has_lost_data`. Four of its five cases had status 0 before. The fifth cuts only zeros, and must keep that status.

**Tails of zeros.** That fix halved its way to some earlier byte if a file ended in 8 KB of zeros, and so missed a cut between that byte and the last. Now `SEEK_DATA` skips a final hole, and the node searches back through a MiB.
If that is all zeros too, any later mtime counts as a cut, so `touch` ends the job. Searching further would read a preallocated file whole inside `mmap`. Three new cases of the test had status 0 before.
A file that was dated in the future then looked cut after any change of its ctime, so `rm` ended its job. An mtime past the new ctime no longer counts.

**KE6, fixed.** `touch` ended a job whose paged file ends in a MiB of written zeros. The search now goes on to the last byte, a MiB at a time, so `mmap` reads all of such a tail.
If a writer comes meanwhile, the file stays with the kernel. A search after `mmap` was not built, since a cut could overtake it. Test: `test_a_new_date_ends_no_job_whose_file_ends_in_zeros`.

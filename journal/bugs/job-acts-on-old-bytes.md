# Job acts on old bytes

**Fixed.** [Only an index is paged](../decisions/only-indexes-are-paged.md), so the node takes no lease, and any other file shows its changes at once. The rest of this entry is of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW1, open.** A job acts on a changed file's old bytes, and may print them, before status 125. A lease lapses after 45 s, or misses a cut. Prevention was judged impossible. Expected to fail: `test_a_job_prints_nothing_of_a_file_that_has_changed_unseen`. See [unseen-changes](../decisions/unseen-changes.md).

**Proof.** A load from a resident page of a stand-in runs no code of ours, and the kernel ties that page to no file. So only a process of ours that runs can take it away. The kernel lets a writer in after 45 s, and a cut by nfsd at once, whether or not one has run.
The job can run in between. Only never paging such a file avoids that.

**A suspended job whose daemon and holder die** printed old bytes on waking while [the keeper held its lifelines](ended-script-commits-half-a-result.md). That was undone.

Having the kernel send the keeper SIGCONT instead was not built: it does not wake a frozen cgroup, which is how Slurm usually suspends.

# `touch` ended a job that had the file mapped

**Gone** with the file leases: [only an index is paged](../decisions/only-indexes-are-paged.md). The rest is of earlier releases.

Found by the review of 0.2.0.

**How it showed.** The job was ended, with a message that its file had changed.

**Cause.** `touch` begins to break the lease, and then sets the times. `F_GETLEASE` shows a lease that is being broken as none, so the node
went by the mtime, and took each read that ended before the mapping had gone back for damage.

**Fix.** `/proc/self/fdinfo` shows such a lease for as long as it keeps writers out, and the node trusts that. Only for a read that outlasts the
lease does it compare the times, and then the ctime too.

**Test.** `test_touching_a_file_whose_pages_are_being_read_ends_no_job`.

**What is left.** The mapping still goes back to the kernel [for 5 s](file-is-never-paged-again.md), and a job with a process that stays stopped for 20 s from then is still ended. A lease that has
begun to break cannot be renewed without a gap, and `touch` has spoilt the times by which the gap could be checked.

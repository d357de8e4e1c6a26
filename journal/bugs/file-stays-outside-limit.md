# A file stayed with the kernel for good after a restart

Found by the review of 0.2.0.

**How it showed.** If the daemon died while a mapped file passed from the kernel to the pager, the next one never paged it.

**Cause.** The daemon dropped the file's record when it began, since it gave the descriptors away, and each mapping's record before replacing it.
Nor did the agent learn that a new daemon lacked the offer for its `leave_file`.

**Fix.** The paged file gets copies of the descriptors, and a mapping's record lasts until it has been replaced. A `leave_file` without
an offer is answered with EAGAIN, so the agent offers again.

**Test.** `test_it_is_reserved_by_blocks_if_one_dies_midway`. It does not reach the lost offer.

**Cost.** Up to two more descriptors for a file, while some mappings of it wait to be paged.

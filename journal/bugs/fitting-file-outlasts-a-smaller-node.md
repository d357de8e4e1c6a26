# Fitting file outlasts a smaller node

**Gone,** with its script: [an index is paged even if it fits](../decisions/checked-copies.md). Any other mapped file is the kernel's, and outside the limit.

**Open.** Found by the tester of the site's tools. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** After a restart with less `memory`, a mapped index that fitted the old node keeps the new one over its limit until the job ends.

The node goes from 400M to 64M. The job keeps all 200 MB of its sealed index resident, and `status` shows the excess for good.

A node stays within its limit, and the next daemon takes over a job's mapped files. docs/restarts.md allows a daemon with less memory. The known excess in that case is of patches, and passes.

**Cause,** from reading the code of 0.4.0: whether a file is paged is decided only in `mmap`. The take-over charges the files that were left to the kernel as they were (src/jobs/job_inheritance.cc:34), without asking whether they still fit.

**A possible fix,** not yet tried: trim such mappings with MADV_PAGEOUT while the node is over its limit. Or say in docs/site.md that `memory` should be lowered only without jobs.

With CONTROL=1 the node has 64M before its restart too.

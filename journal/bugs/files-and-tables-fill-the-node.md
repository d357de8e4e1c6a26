# Files that fitted and the daemon's tables left nothing to page in

**How it showed.** A job mapped 80 sealed files on a node of 256 MB, and then waited for ever for a page of its heap. `test_many_huge_sealed_files_do_not_swell_the_daemon` timed out, and by hand 12 runs of 12 hung. No release had this.

**Cause.** Memory that cannot be paged was charged for up to five eighths of a node, and tables for up to a third. That left a 24th, but only by chance: neither bound named the other.
[The first was raised to seven eighths](../decisions/decide-in-mmap.md), so that files which fit are charged in full, and the two then filled the node. By reading, three jobs with unpaged memory could do the same beside such files,
since each took the rest of the seven eighths for itself.

**Fix.** Each bound now leaves room for the others, so that together they take at most fifteen sixteenths. Beyond that, unpaged memory is a reported excess, and tables come on top, as they did beyond their third. The job takes 0.6 s.
The case of three jobs has no test.

**What went wrong.** The change had been tried on the tests of files that fit. Only the whole suite has a job with large tables.

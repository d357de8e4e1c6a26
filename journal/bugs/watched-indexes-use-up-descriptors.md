# Watched indexes use up descriptors

**Gone,** with the check that caused it: [no index is left to the kernel](../decisions/checked-copies.md).

Found by the tester of reads, in the [check of sealed indexes that fit](fitting-index-shows-changes.md). Release 0.4.0 has no such check.

**Fixed.** The node kept two descriptors for each such index, out of the user's whole share for files. Under a hard limit of 400, a job mapped 40 of them, and its next large file was not paged.

**Fix.** They take only from the share of small files, which leaves a third for large ones.

**Cost.** Indexes beyond that share are not checked: a user's 65th at the latest under a limit of 1,024, and about the 8,000th under the packaged unit.

**A second cause.** Indexes that a job kept open used up the whole share too, as 100 did under a limit of 1,024. The first reproducer had both causes, and we blamed only the check.
A local one now takes only from the share of small files. Beyond that, the node names the seal and keeps nothing, and the process reads and checks the file itself.

**Test.** `test_indexes_that_fit_leave_descriptors_for_one_that_does_not`, and `test_an_index_that_the_node_has_no_room_for_is_still_checked`, whose job took damaged bytes before.

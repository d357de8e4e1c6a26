# A read error on the main root after an unfinished commit loses that commit's pages (open)

Found by a tester of volumes. 0.2.0 has the same code.

**How it shows.** A commit is left unfinished, with its spare root and map on the disk and a page not. At the next start the main root cannot be read for a moment. The node takes the spare and writes it over the main root.
That page then fails with EIO, though its flushed content was still there. No wrong byte is read.

**Cause.** The spare is complete whenever the main root is torn, but not whenever it is unreadable. If the spare's map is damaged, [nothing is written](bug-failed-accept-loss.md). A missing page shows only when it is read.

**Not built.** Reading every page before the mend takes hours for a large volume. Never mending a root that cannot be read would leave a volume with one bad sector read-only for good. Writing the spare
only after the commit's first sync would cure it, at the cost of a third sync for each FLUSH.

**Test.** The case `page` of `test_an_unfinished_commit_never_replaces_a_main_root_that_was_misread` is expected to fail.
